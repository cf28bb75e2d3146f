// Small OpenMP programs on one rank. The argument names the case.
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <landfall/ordered_queue.hpp>
#include <numeric>
#include <string>

using landfall::Completion;
using landfall::Node;
using landfall::openmp::Finish;
using landfall::openmp::TeamQueue;

namespace {

const bool is_control = std::atoi(std::getenv("CONTROL")) != 0;

void when_received(Node& node, landfall::Tag tag, landfall::Callback callback) {
  node.receive(0, tag, {}, std::move(callback));
  node.send(0, tag, {}, {});
}

// Each callback leaves a loop that adds up the weights which it has captured.
void shared_captures(TeamQueue& team, Node& node) {
  std::atomic<long> sum = 0;
  const Completion outcome = team.run(
      [&](const Finish& finish) {
        for (long tag = 1; tag <= 100; ++tag) {
          when_received(node, tag,
                        [&sum, weights = std::array{tag, tag, tag, tag, tag, tag}](Completion) {
                          std::atomic<long>* const total = &sum;
#pragma omp taskloop nogroup default(shared) firstprivate(total)
                          for (int row = 0; row < 6; ++row) *total += weights[row];
                          if (is_control) {
#pragma omp taskwait
                          }
                        });
        }
        node.drain(finish);
      },
      3);
  std::printf("ok=%d sum=%ld\n", outcome.ok(), sum.load());
}

// Only ordered callbacks and their captures touch this, so it has no lock.
int leases = 0;
void add_leases(int number, int milliseconds) {
  const int before = leases;
  usleep(milliseconds * 1000);
  leases = before + number;
}

void leave_a_task(Node* node, const Finish& finish) {
#pragma omp task firstprivate(node, finish)
  {
    usleep(1500'000);
    when_received(*node, 2, [finish](Completion done) {
      add_leases(1, 500);
      finish(done);
    });
  }
}

void busy_lease(TeamQueue& team, Node& node) {
  team.run(
      [&](const Finish& finish) {
        add_leases(1, 0);
        std::shared_ptr<void> lease(nullptr, [](void*) { add_leases(-1, 1000); });
        when_received(node, 1, [&node, finish, lease = std::move(lease)](Completion) {
          leave_a_task(&node, finish);
        });
        if (!is_control) usleep(2000'000);  // The worker computes.
      },
      2);
  std::printf("leases=%d\n", leases);
}

// Each worker has a subtotal. Thread 0 has none, since it only turns callbacks into tasks.
void workers_subtotals(TeamQueue& team, Node& node) {
  constexpr int threads = 3;
  std::array<int, threads> subtotals{};
  std::atomic<int> left = 20;
  team.run(
      [&](const Finish& finish) {
        for (int tag = 0; tag < 20; ++tag) {
          when_received(node, tag, [&, finish, tag](Completion done) {
            for (int step = is_control ? 20 : 1000; tag < 2 && step > 0 && left > 2; --step)
              usleep(10'000);
            ++subtotals[omp_get_thread_num()];
            if (--left == 0) finish(done);
          });
        }
      },
      threads);
  std::printf("total=%d\n", std::accumulate(subtotals.begin() + 1, subtotals.end(), 0));
}

[[gnu::noinline]] void kernel_with_an_automatic_array() {
  volatile double work[2 << 20];
  for (int i = std::size(work) - 1; i >= 0; --i) work[i] = i;
}

void large_stack(TeamQueue& team, Node& node) {
  std::atomic<int> left = 3;
  team.run(
      [&](const Finish& finish) {
        for (int tag = 0; tag < 3; ++tag) {
          when_received(node, tag, [&, finish](Completion done) {
            kernel_with_an_automatic_array();
            usleep(is_control ? 200'000 : 2000'000);
            if (--left == 0) finish(done);
          });
        }
      },
      3);
  std::puts("done");
}

}  // namespace

int main(int, char** argv) {
  const std::string name = argv[1];
  TeamQueue team;
  landfall::OrderedQueue ordered(team);
  landfall::ReadyQueue& queue =
      name == "lease" ? static_cast<landfall::ReadyQueue&>(ordered) : team;
  Node node = Node::join(landfall::Options::from_environment(), queue);
  if (name == "captures") shared_captures(team, node);
  if (name == "lease") busy_lease(team, node);
  if (name == "subtotals") workers_subtotals(team, node);
  if (name == "stack") large_stack(team, node);
}
