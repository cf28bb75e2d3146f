// A model-made test of OpenMP callbacks that leave tasks.
#include <landfall/adapters/openmp.hpp>
#include <landfall/ordered_queue.hpp>

#include "../exits/common.hpp"

namespace {

void ignore(const Completion& /*done*/) {}

/// Each callback unpacks its block into the thread's scratch space, and a task adds that up.
void sum_alone(openmp::TeamQueue& team, const Node& node) {
  constexpr int blocks = 20;
  int scratch = 0;
  int sum = 0;
  const auto start = [&](const openmp::Finish& finish) {
    for (int block = 1; block <= blocks; ++block) {
      node.receive(0, 1, {}, [&, block, finish](const Completion& done) {
        scratch = block;
#pragma omp task default(shared)
        sum += scratch;
        if (block == blocks) finish(done);
      });
    }
    for (int block = 1; block <= blocks; ++block) node.send(0, 1, {}, ignore);
    std::this_thread::sleep_for(std::chrono::milliseconds(300));  // Work, while the blocks land.
  };
  team.run(start, 1);
  say("sum=%d", sum);
}

/// The only worker is in `block_on` while a callback leaves a task that the next one fulfils.
void detach_beside_a_wait(openmp::TeamQueue& team, const Node& node) {
  const auto start = [&](const openmp::Finish& finish) {
    finish(block_on([&](Callback then) {
      node.receive(0, 3, {}, std::move(then));
      node.receive(0, 1, {}, [&](const Completion&) {
        omp_event_handle_t event{};
#pragma omp task detach(event)
        std::this_thread::yield();
        node.receive(0, 2, {}, [&, event](const Completion&) {
          omp_fulfill_event(event);
          node.send(0, 3, {}, ignore);
        });
        node.send(0, 2, {}, ignore);
      });
      node.send(0, 1, {}, ignore);
    }));
  };
  say("run=%s", code_of(team.run(start, is_control() ? 4 : 2)));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const bool is_alone = std::string_view(arguments[1]) == "alone";
  openmp::TeamQueue team;
  OrderedQueue ordered(team);
  ReadyQueue& queue = is_alone && !is_control() ? static_cast<ReadyQueue&>(ordered) : team;
  const Node node = Node::join(Options::from_environment(), queue);
  (is_alone ? sum_alone : detach_beside_a_wait)(team, node);
}
