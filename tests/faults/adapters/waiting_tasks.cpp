// A model-made test of OpenMP tasks that wait while they hold all workers.
#include <future>
#include <landfall/adapters/openmp.hpp>

#include "../exits/common.hpp"

namespace {

using namespace std::chrono_literals;

void submit(ReadyQueue& queue, Function<void()> work) {
  queue.push(Batch(Job::from(std::move(work))));
}

void wait_for_a_block(const Node& node, std::chrono::milliseconds delay) {
  const std::jthread peer([&] {
    std::this_thread::sleep_for(delay);
    node.send(0, 1, {}, {});
  });
  block_on_success([&](Callback then) { node.receive(0, 1, {}, std::move(then)); });
}

void wait_under_a_lock(const Node* node) {
  for (const auto delay : {is_control() ? 0ms : 2000ms, 0ms}) {
#pragma omp task
#pragma omp critical
    wait_for_a_block(*node, delay);
  }
}

void wait_in_a_region(const Node* node) {
#pragma omp task
#pragma omp parallel num_threads(1)
  wait_for_a_block(*node, 0ms);
}

/// Waits in a callback that begins after `finish`, once the dispatcher has had time to stop.
void after_the_finish(openmp::TeamQueue& team, const Node& node) {
  std::promise<void> has_begun;
  const auto start = [&](const openmp::Finish& finish) {
    if (!is_control()) finish({});
    submit(team, [&, finish] {
      has_begun.set_value();
      std::this_thread::sleep_for(2s);
      wait_in_a_region(&node);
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
  const Node node = Node::join({}, team);
  const auto start = [&](const openmp::Finish& finish) {
    wait_under_a_lock(&node);
    finish({});
  };
  if (name == "lock") team.run(start, 2);
  // A worker that was already looking for jobs may count the callback as one from before `finish`.
  for (int round = 0; name == "region" && round < 4; ++round) after_the_finish(team, node);
  say("%s", "done");
}
