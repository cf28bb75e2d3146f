// Takes a step and saves it in the folder `saves`, until the file `end` exists. Then rank TELLER
// prints the result, and all call `finish`. In each step, a rank prints as many numbered lines as
// the file `lines` says. The files `step`, `count.RANK.PID`, `told` and `finished` show how far it
// is.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;

namespace {

std::string text(const char* name) { return std::getenv(name) != nullptr ? std::getenv(name) : ""; }

void mark(const std::string& name, std::uint64_t number) {
  const std::string draft = "draft." + std::to_string(getpid());
  std::ofstream(draft) << number << '\n';
  std::filesystem::rename(draft, name);
}

void print_lines(Rank rank) {
  static std::uint64_t count = 0;
  long lines = 0;
  std::ifstream("lines") >> lines;
  for (; lines > 0; --lines) std::printf("line %d %lu %080d\n", getpid(), ++count, 0);
  if (text("MANNER") != "buffered") std::fflush(stdout);
  mark("count." + std::to_string(rank) + '.' + std::to_string(getpid()), count);
}

void work(const View& view, Checkpoints& checkpoints) {
  const Rank self = view.channel().rank();
  const bool leads = self == view.members().front();
  const std::vector<PartId> parts(leads ? 1 : 0);
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  if (restored.state == Restored::State::finished) return;
  std::uint64_t step = restored.step;
  const std::vector<SavedBlock> blocks(parts.size(), {.bytes = std::span(&step, 1)});
  for (std::array<int, 1> ends{}; ends[0] == 0;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    ++step;
    if (leads && !text("NAMES_STEPS").empty()) std::printf("step %lu\n", step);
    print_lines(self);
    block_on_success([&](auto done) { checkpoints.save(step, blocks, std::move(done)); });
    if (leads) mark("step", step);
    ends[0] = std::filesystem::exists("end") ? 1 : 0;
    block_on_success(
        [&](auto done) { view.collectives().allreduce(ends, Reduce::sum, std::move(done)); });
  }
  if (text("TELLER").empty() ? leads : text("TELLER") == std::to_string(self)) {
    if (text("MANNER") == "streamed") {
      std::cout << "RESULT\n";
    } else {
      std::fputs(text("MANNER") == "unended" ? "RESULT" : "RESULT\n", stdout);
    }
    if (text("MANNER") != "unflushed") std::fflush(stdout);
    mark("told", step);
  }
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
  mark("finished", step);
}

}  // namespace

int main() try {
  if (!text("UNSYNCED").empty()) std::ios::sync_with_stdio(false);
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node, {.folder = "saves", .subject = "teller"});
  run_in_views(node, [&](const View& view) { work(view, checkpoints); });
} catch (const std::exception& failure) {
  std::fprintf(stderr, "teller: %s\n", failure.what());
  return 1;
}
