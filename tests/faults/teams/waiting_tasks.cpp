// A model-made test of OpenMP tasks that wait, and need thread 0 either to run tasks or to run
// none.
#include <future>
#include <landfall/adapters/openmp.hpp>

#include "../core/common.hpp"

namespace {

using namespace std::chrono_literals;

void submit(ReadyQueue& queue, Function<void()> work) {
  queue.push(Batch(Job::from(std::move(work))));
}

/// As with a get from a slow peer, the job that ends this wait does not say whom it wakes.
void wait_for_a_callback(ReadyQueue& queue, std::chrono::milliseconds delay) {
  std::jthread peer;
  block_on([&](Callback then) {
    peer = std::jthread([&, then = std::move(then)]() mutable {
      std::this_thread::sleep_for(delay);
      submit(queue, [then = std::move(then)]() mutable { then({}); });
    });
  });
}

void wait_under_a_lock(ReadyQueue* queue) {
  for (const auto delay : {is_control() ? 0ms : 2000ms, 0ms}) {
#pragma omp task
#pragma omp critical
    wait_for_a_callback(*queue, delay);
  }
}

void wait_in_a_region(ReadyQueue* queue) {
#pragma omp task
#pragma omp parallel num_threads(1)
  wait_for_a_callback(*queue, 0ms);
}

/// Runs `work` in a callback that begins after `finish`, once the dispatcher has had time to stop.
void after_the_finish(openmp::TeamQueue& team, void (*work)(ReadyQueue*)) {
  std::promise<void> has_begun;
  const auto start = [&](const openmp::Finish& finish) {
    if (!is_control()) finish({});
    submit(team, [&, finish] {
      has_begun.set_value();
      std::this_thread::sleep_for(2s);
      work(&team);
      finish({});
    });
    has_begun.get_future().wait();
  };
  team.run(start, is_control() ? 4 : 3);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  openmp::TeamQueue team;
  const auto start = [&](const openmp::Finish& finish) {
    wait_under_a_lock(&team);
    finish({});
  };
  if (name == "lock") team.run(start, 2);
  // A worker that was already looking for jobs may count the callback as one from before `finish`.
  for (int round = 0; name == "region" && round < 4; ++round)
    after_the_finish(team, wait_in_a_region);
  say("%s", "done");
}
