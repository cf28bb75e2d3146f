// A model-made test: in each of five regions, one task waits for a barrier on a team of three.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <string_view>
#include <thread>

int main(int /*count*/, char** arguments) {
  const int threads = std::string_view(arguments[1]) == "0" ? 3 : 4;
  landfall::openmp::TeamQueue queue;
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  int slow = 0;
  for (int step = 0; step < 5; ++step) {
    const auto began = landfall::Clock::now();
    std::atomic<bool> has_started = false;
    const auto start = [&](const landfall::openmp::Finish& finish) {
#pragma omp task default(shared)
      {
        const landfall::Node& own = node;
        const landfall::openmp::Finish& end = finish;
        has_started = true;
        end(landfall::block_on([&own](auto then) { own.barrier(std::move(then)); }));
      }
      while (!has_started) std::this_thread::yield();  // So the other worker has the task.
    };
    queue.run(start, threads);
    slow += landfall::Clock::now() - began > std::chrono::milliseconds(900) ? 1 : 0;
  }
  std::printf("slow=%d\n", slow);
}
