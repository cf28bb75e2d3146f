// A team of four on rank 1 has 15 s of work in COUNT tasks, which all become ready when one task
// ends. Rank 0 is killed a second later. Rank 1 prints when the callback of its receive ran.
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/openmp.hpp>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>

int main(int, char** argv) {
  const int count = std::atoi(argv[1]);
  landfall::openmp::TeamQueue queue;
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  if (node.rank() == 0) {
    landfall::block_on([&](auto then) { node.receive(1, 0, {}, std::move(then)); });
    sleep(1);
    std::raise(SIGKILL);
  }
  std::signal(SIGTERM, SIG_IGN);
  std::atomic<int> begun = 0;
  queue.run(
      [&](const landfall::openmp::Finish&) {
        double killed_at = 0;
        node.receive(0, 1, {}, [&](const landfall::Completion& done) {
          std::printf("%s came %.1f s after the kill, when %d of %d tasks had begun\n",
                      done.ok() ? "success" : "the error", omp_get_wtime() - killed_at,
                      begun.load(), count);
          std::fflush(stdout);
          _exit(0);
        });
#pragma omp task default(shared) depend(out : killed_at)
        {
          usleep(300'000);
          killed_at = omp_get_wtime() + 1;
          node.send(0, 0, {}, [](const landfall::Completion&) {});
        }
        for (int task = 0; task < count; ++task) {
#pragma omp task default(shared) depend(in : killed_at)
          ++begun, usleep(3 * 15'000'000 / count);
        }
#pragma omp taskwait
        pause();
      },
      4);
}
