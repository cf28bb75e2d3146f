// Saves a step each 20 ms, without end. Once any rank has had SIGTERM, all exit with 0 after their
// next save. Each leaves its process id in the file `working.RANK`. After that save it makes
// `saved.RANK`, and waits for `go`. With an argument, a thread takes the signal by `sigwait`, and
// no handler is installed.
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;

namespace {

std::atomic<int> is_told_to_end = 0;

void work(const View& view, Checkpoints& checkpoints) {
  const std::vector<PartId> parts(view.channel().rank() == view.members().front() ? 1 : 0);
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  std::uint64_t step = restored.step;
  const std::vector<SavedBlock> blocks(parts.size(), {.bytes = std::span(&step, 1)});
  std::ofstream("working." + std::to_string(view.channel().rank())) << getpid() << '\n';
  for (std::array<int, 1> ends{}; ends[0] == 0;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    ends[0] = is_told_to_end;
    block_on_success(
        [&](auto done) { view.collectives().allreduce(ends, Reduce::sum, std::move(done)); });
    block_on_success([&](auto done) { checkpoints.save(++step, blocks, std::move(done)); });
  }
  std::ofstream("saved." + std::to_string(view.channel().rank())) << step << '\n';
  while (access("go", F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(20));
}

void await_sigterm_in_a_thread() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  std::thread([set] {
    int number = 0;
    sigwait(&set, &number);
    is_told_to_end = 1;
  }).detach();
}

}  // namespace

int main(int count, char**) try {
  if (count > 1) await_sigterm_in_a_thread();
  if (count == 1) std::signal(SIGTERM, [](int) { is_told_to_end = 1; });
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node, {.folder = "saves", .subject = "obliger"});
  run_in_views(node, [&](const View& view) { work(view, checkpoints); });
} catch (const std::exception& failure) {
  std::fprintf(stderr, "obliger: %s\n", failure.what());
  return 1;
}
