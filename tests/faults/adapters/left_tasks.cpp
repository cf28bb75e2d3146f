// A model-made test of the tasks and closures that OpenMP callbacks leave behind.
#include <landfall/adapters/openmp.hpp>
#include <landfall/ordered_queue.hpp>

#include "../exits/common.hpp"

namespace {

void ignore(const Completion& /*done*/) {}

/// Ordered callbacks keep a count of leases with no lock. A capture returns its lease as it ends.
void lease(openmp::TeamQueue& team) {
  OrderedQueue ordered(team);
  const Node node = Node::join(Options::from_environment(), ordered);
  std::atomic<int> leases = 1;
  std::atomic<bool> has_begun = false;
  const auto start = [&](const openmp::Finish& finish) {
    std::shared_ptr<void> held(nullptr, [&](void*) { --leases; });
    node.receive(0, 1, {}, [&, held = std::move(held)](const Completion&) {
      if (is_control()) return;
#pragma omp task default(shared)
      await(2, [&] { return has_begun.load(); });
    });
    node.receive(0, 1, {}, [&, finish](const Completion& done) {
      const int before = leases;
      has_begun = true;
      await(2, [&] { return leases != before; });
      leases = before + 1;
      finish(done);
    });
    for (int block = 0; block < 2; ++block) node.send(0, 1, {}, ignore);
  };
  team.run(start, 4);
  say("leases=%d", leases.load());
}

/// A peer-event handler leaves a task, and removes itself.
void event(openmp::TeamQueue& team) {
  const Node node = Node::join(Options::from_environment(), team);
  if (node.rank() == 1)
    return void(block_on([&](Callback then) { node.receive(0, 1, {}, std::move(then)); }));
  static std::atomic<bool> has_ended = false;
  const auto start = [&](const openmp::Finish& finish) {
    const std::shared_ptr<void> held(nullptr, [](void*) { has_ended = true; });
    node.on_peer_event([&, held, finish](const PeerEvent&) {
#pragma omp task
      {
        await(1, [] { return has_ended.load(); });
        say("captures=%s", has_ended ? "gone" : "kept");
      }
      if (!is_control()) node.on_peer_event({});
      finish({});
    });
    node.send(1, 1, {}, ignore);
  };
  team.run(start, 3);
}

/// Each task reads the completion that its callback has taken by reference.
void argument(openmp::TeamQueue& team) {
  const Node node = Node::join(Options::from_environment(), team);
  std::atomic<Tag> sum = 0;
  std::atomic<int> left = 8;
  const auto start = [&](const openmp::Finish& finish) {
    for (Tag tag = 1; tag <= 8; ++tag) {
      node.receive(0, tag, {}, [&, finish](const Completion& done) {
#pragma omp task default(shared) if (!is_control())
        sum += done.tag;
        if (--left == 0) finish({});
      });
      node.send(0, tag, {}, ignore);
    }
  };
  team.run(start, 2);
  say("sum=%d", static_cast<int>(sum));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  openmp::TeamQueue team;
  const std::string_view name = arguments[1];
  if (name == "argument") argument(team);
  if (name == "event") event(team);
  if (name == "lease") lease(team);
}
