// A model-made test: members save in memory, and each leaves once the file leave.RANK exists.
#include <cstdlib>
#include <future>

#include "common.hpp"

namespace {

bool must_leave() { return unlink(("leave." + to_string(self)).c_str()) == 0; }

void work(const View& view, Checkpoints& checkpoints) {
  if (view.number() == 2) {
    if (self == number("quitter", -1)) return;
    sleep_for(number("load_ms") * 1ms);  // It reads the input for its new parts.
  }
  const std::vector<char> state(number("bytes", 8));
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, {self}, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, "restore: " + restored.error.message);
  if (restored.step == 0) {
    block_on_success([&](auto then) { checkpoints.save(1, {{self, 0, state}}, std::move(then)); });
  }
  barrier(view.collectives());
  say("has step 1 in view " + to_string(view.number()));
  std::promise<Error> end;
  std::future<Error> ended = end.get_future();
  view.channel().receive(self, 1, {}, [end = std::move(end)](const Completion& done) mutable {
    end.set_value(done.error);
  });
  while (!must_leave()) {
    sleep_for(10ms);
    if (view.number() == 1 && exists("renew")) throw Exception(ErrorCode::revoked, "");
    if (ended.wait_for(0s) == std::future_status::ready && !exists("busy"))
      throw Exception(ended.get().code, "");
  }
}

void stay(const Node& node) {
  Checkpoints checkpoints(node);
  in_views(node, [&](const View& view) { work(view, checkpoints); });
  say("closes");
  const auto began = Clock::now();
  {
    const Closed closed = node.close();
    if (number("checks") != 0 && closed) say("close failed: " + std::string(closed.message));
  }
  say("has closed in " + to_string((Clock::now() - began) / 1ms) + " ms");
}

}  // namespace

int main(int /*count*/, char** words) { return run(words, {{"stay", stay}}); }
