// The recipe of docs/guide/schedulers.md#openmp on rank 1, with a team of four. Its callback also
// sends an answer, and waits for that with block_on, so two workers stay free. With the argument 1,
// `finish` is called only once that wait has ended.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/openmp.hpp>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>
#include <vector>

int main(int, char** argv) {
  const bool control = std::atoi(argv[1]) != 0;
  landfall::openmp::TeamQueue queue;
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  std::vector<double> block(1000, 1.0);
  if (node.rank() == 0) {
    landfall::block_on([&](auto then) { node.send(1, 1, block, std::move(then)); });
    usleep(300'000);
    const auto done =
        landfall::block_on([&](auto then) { node.receive(1, 2, block, std::move(then)); });
    std::printf("the answer %s\n", done.ok() && block[0] == 2 ? "has arrived" : "is missing");
    return 0;
  }
  std::signal(SIGALRM, [](int) { _exit(write(1, "STUCK\n", 6) > 0); });
  alarm(15);
  const landfall::Completion outcome = queue.run(
      [&](const landfall::openmp::Finish& finish) {
        node.receive(0, 1, block, [&, finish](landfall::Completion done) {
          if (!done.ok()) return finish(done);
#pragma omp taskloop default(shared)
          for (int row = 0; row < 1000; ++row) block[row] *= 2;
          done = landfall::block_on([&](auto then) { node.send(0, 2, block, std::move(then)); });
          if (control) finish(done);
        });
        if (!control) node.drain(finish);
      },
      4);
  std::printf("run has returned %s\n", outcome.ok() ? "success" : outcome.error.message.c_str());
}
