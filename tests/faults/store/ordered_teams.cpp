// A model-made test of OpenMP programs on one rank, chosen by the first argument.
#include <landfall/adapters/openmp.hpp>
#include <landfall/ordered_queue.hpp>

#include "common.hpp"

namespace {

using openmp::Finish;

constexpr int threads = 8;
std::atomic<int> started;
std::atomic<int> ended;

/// A handler calls the request's `Callback`, which makes a task, and then notes the reply.
void replies(Node& node, openmp::TeamQueue& team, bool takes_a_lock) {
  constexpr int count = 20;
  const auto use = [pause = 0.02](const Completion&) {
    const double own = ++started % 2 * pause;
#pragma omp task firstprivate(own)
    pause_for(own);
  };
  Callback on_reply = use;
  std::mutex mutex;
  std::vector<int> noted;
  const auto start = [&](const Finish& finish) {
    node.subscribe(0, {}, [&, finish](Message reply) {
      std::unique_lock lock(mutex, std::defer_lock);
      if (takes_a_lock) lock.lock();
      control ? use({}) : on_reply({});
      noted.push_back(static_cast<int>(reply.bytes()[0]));
      if (++ended == count) finish({});
    });
    for (std::array<char, 1> number{}; number[0] < count; ++number[0])
      (void)node.send_copy(0, 0, number);
  };
  must(team.run(start, threads));
  std::string order;
  for (const int number : noted) order += " " + std::to_string(number);
  judge(std::ranges::is_sorted(noted), "the handler noted the replies in the order%s",
        order.c_str());
}

/// After `finish`, a task waits inside a parallel region, as a library's function would have one.
void nested(Node& node, openmp::TeamQueue& team) {
  static Node* const the_node = &node;
  static const auto wait = [] { meet(*the_node); };
  const auto start = [&](const Finish& finish) {
    node.receive(0, 0, {}, [](const Completion&) {
#pragma omp task
      {
        ++started, pause_for(1);
        if (control) {
          wait();
        } else {
#pragma omp parallel
#pragma omp single
          wait();
        }
      }
    });
    node.send(0, 0, {}, {});
    within(5, [] { return started > 0; });
    finish({});
  };
  must(team.run(start, threads));
  judge(true, "the wait ended");
}

}  // namespace

int main(int /*count*/, char** argv) {
  const std::string name = argv[1];
  std::thread([] {
    pause_for(12);
    judge(false, "the team hangs: %d began and %d ended", started.load(), ended.load());
    _exit(1);
  }).detach();
  openmp::TeamQueue team;
  OrderedQueue ordered(team);
  const bool is_ordered = name == "order" || name == "lock";
  Node node = Node::join(Options::from_environment(),
                         is_ordered ? static_cast<ReadyQueue&>(ordered) : team);
  if (name == "order" || name == "lock") replies(node, team, name == "lock");
  if (name == "nested") nested(node, team);
}
