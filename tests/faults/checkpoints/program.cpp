// Ranks that use messages and views.
#include <sys/mman.h>

#include "common.hpp"

namespace {

// Rank 0 sends 1, 2, 3 and 4 on one tag, and rank 1 posts four receives. At the end `side` (send or
// receive), the second buffer is `bad`: null or unreadable.
void bad_buffer(const Node& node) {
  static std::uint64_t values[4];
  static std::atomic<int> over;
  void* const bad = text("bad") == "null"
                        ? nullptr
                        : mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::string side = self == 0 ? "send" : "receive";
  for (int i = 0; i < 4; ++i) {
    values[i] = self == 0 ? i + 1 : 0;
    const MutableBuffer buffer(i == 1 && text("side") == side ? bad : &values[i], 8);
    const auto report = [=](const Completion& done) {
      say(side + ' ' + to_string(i + 1) +
          (done.ok() ? " has " + to_string(values[i]) : " failed: " + done.error.message));
      ++over;
    };
    self == 0 ? node.send(1, 7, {buffer.bytes().data(), 8}, report)
              : node.receive(0, 7, buffer, report);
  }
  for (int i = 0; i < 60 && over < 4; ++i) sleep_for(50ms);
  barrier(node.collectives());
}

// Rank 0 has `pending` receives that rank 1 answers after 2 s. Meanwhile it posts one copy, and
// posts again from on_room for as long as it gets no_room.
void retry(const Node& node) {
  static char record[8];
  static std::atomic<long> refusals;
  static std::latch sent(1);
  static const Node* own = &node;
  barrier(node.collectives());
  if (self == 1) {
    while (!exists("full")) sleep_for(10ms);
    sleep_for(2s);
    for (int i = 0; i < 2000; ++i)
      block_on([&](auto then) { node.send(0, 1, record, std::move(then)); });
    block_on_success([&](auto then) { node.receive(0, 2, record, std::move(then)); });
    return;
  }
  for (long i = number("pending"); i > 0; --i) node.receive(1, 1, record, [](auto) {});
  static void (*const post)() = [] {
    static const char copy[8]{};
    const ErrorCode code = own->send_copy(1, 2, copy, [](const Completion& done) {
      say(done.ok() ? "the copy was sent" : "the copy failed: " + done.error.message);
      sent.count_down();
    });
    if (code == ErrorCode::no_room) ++refusals, own->on_room(post);
  };
  post();
  std::fclose(std::fopen("full", "w"));
  sleep_for(1500ms);
  say("refusals in 1.5 s: " + to_string(refusals));
  sent.wait();
}

// `steps` steps of 50 ms in views, with a commit after each. At step 10 the first process of rank
// `fails` throws, or with how=kill is killed.
void steps(const Node& node) {
  in_views(node, [&](const View& view) {
    for (long step = view.committed() ? view.committed()->number : 0; step < number("steps");) {
      if (step == 10 && self == number("fails", -1) && node.generation() == 0) {
        if (text("how") == "kill") std::raise(SIGKILL);
        throw std::runtime_error("cannot read my input");
      }
      sleep_for(50ms);
      barrier(view.collectives());
      block_on_success(
          [&](auto then) { view.commit({.number = std::uint64_t(++step)}, std::move(then)); });
      if (step % 10 == 0) say("step " + to_string(step));
    }
  });
  say("done " + text("name"));
}

// Takes a view, and waits for the file `go`. Then it asks for the next view, if `ask` is set, and
// closes its node `close_ms` later.
void ask_and_close(const Node& node) {
  in_views(node, [](const View& view) { barrier(view.collectives()); });
  say("waits");
  while (!exists("go")) sleep_for(10ms);
  if (number("ask") != 0)
    node.next_view([](const NextView& next) {
      say("next_view: " + (next.ok() ? "a view" : next.error.message));
    });
  sleep_for(number("close_ms") * 1ms);
  say("closes");
  node.close();
  say("has closed");
}

void idle(const Node& node) {
  barrier(node.collectives());
  say("waits");
  sleep_for(100s);
}

}  // namespace

int main(int, char** words) {
  return run(words, {{"bad_buffer", bad_buffer},
                     {"retry", retry},
                     {"steps", steps},
                     {"ask_and_close", ask_and_close},
                     {"idle", idle}});
}
