// Every run ends alike: it settles, may receive all that was left, closes, and is judged.

#include "tests/sim/scenario/ending.hpp"

#include <set>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/scenario/idleness.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

Duration patience_in(const Stage& stage) {
  const bool is_slow = stage.world.physics.bytes_per_second < 100'000;
  return (is_slow ? 120s : 20s) + (stage.history.long_timeouts.empty() ? 0s : 100s);
}

/// Runs until `check` finds nothing, or the history has stood still for longer than any deadline.
void settle(Cluster& cluster, absl::FunctionRef<void(Verdict&)> check) {
  Stage& stage = cluster.stage();
  World& world = stage.world;
  Time last_change = world.now();
  for (Duration step = 20ms; stage.verdict.violations.empty();
       step = std::min<Duration>(2 * step, 1s)) {
    const std::uint64_t steps = stage.history.steps;
    world.run_for(step);
    if (world.is_exhausted()) return stage.verdict.add("no_spin", "something never rests");
    check_members(stage.history, stage.verdict);
    if (!stage.verdict.violations.empty()) return;
    if (stage.history.steps != steps || cluster.is_disturbed()) last_change = world.now();
    if (cluster.is_disturbed()) continue;
    Verdict owed;
    check(owed);
    if (owed.violations.empty()) return;
    if (world.now() - last_change > patience_in(stage)) stage.verdict = owed;
  }
}

void receive_the_rest(Cluster& cluster, absl::FunctionRef<bool(const Record&)> is_wanted) {
  const History& history = cluster.stage().history;
  std::vector<std::vector<const Record*>> sends_to(history.size);
  for (const Record& send : history.records) {
    if (send.is_send() && !send.done && is_wanted(send)) sends_to[send.peer()].push_back(&send);
  }
  for (Application& application : cluster.applications()) {
    if (!application.life().is_active()) continue;
    for (const Record* send : sends_to[application.life().rank]) {
      application.post(
          {Record::Kind::receive, send->life->rank, send->channel, send->tags, send->bytes});
    }
  }
}

/// The pairs of ranks of which one has readmitted the other since that step, lower rank first.
std::set<std::pair<Rank, Rank>> readmitted_since(const History& history, std::uint64_t step) {
  std::set<std::pair<Rank, Rank>> pairs;
  for (const Record& record : history.records) {
    if (record.kind == Record::Kind::readmit && record.succeeded() && record.done.step > step) {
      pairs.insert(std::minmax({record.life->rank, record.peer()}));
    }
  }
  return pairs;
}

void check_budgets_are_free(Cluster& cluster, Verdict& verdict) {
  for (Application& application : cluster.applications()) {
    const std::uint64_t bytes = application.process().engine().inbox().budget().used_bytes();
    if (bytes == 0 || application.life().crashed) continue;
    verdict.add("budget_returns", "{} still counts {} B", application.life().name(), bytes);
  }
}

void check_all_has_ended(Cluster& cluster, Verdict& verdict) {
  for (Application& application : cluster.applications()) {
    Process& process = application.process();
    const std::string name = application.life().name();
    if (!process.has_ended() || process.is_writing()) {
      verdict.add("no_hang", "{} is still closing", name);
    } else if (process.station().open_sockets > 0 && !application.life().crashed) {
      verdict.add("sockets_return", "{} has closed, and kept a socket", name);
    }
  }
}

void finish_work(Cluster& cluster) {
  Stage& stage = cluster.stage();
  World& world = stage.world;
  settle(cluster, [](Verdict&) {});

  world.trace("--- the faults are over");
  for (Application& application : cluster.applications()) application.stop_holding();
  settle(cluster, [&](Verdict& owed) { check_nothing_is_owed(stage.history, owed); });

  // Half of the runs close with messages still unmatched.
  if (world.random.one_in(2)) {
    world.trace("--- all that is left is received");
    receive_the_rest(cluster, [](const Record&) { return true; });
    std::uint64_t step = stage.history.steps;
    settle(cluster, [&](Verdict& owed) {
      // A replacement's sends outlast the receives that failed before it was readmitted. No other
      // send gets a second receive, which could free one that is stuck.
      const auto pairs = readmitted_since(stage.history, step);
      receive_the_rest(cluster, [&](const Record& send) {
        return pairs.contains(std::minmax({send.life->rank, send.peer()}));
      });
      step = stage.history.steps;
      check_nothing_is_owed(stage.history, owed);
      check_budgets_are_free(cluster, owed);
    });
  }
}

void close_all(Cluster& cluster) {
  Stage& stage = cluster.stage();
  World& world = stage.world;
  world.trace("--- everybody closes");
  const Duration skew = world.random.spread(1us, 200ms);
  for (Application& application : cluster.applications()) {
    world.after(world.random.between(0us, skew), [&application] { application.close(); });
  }
  settle(cluster, [&](Verdict& owed) {
    check_all_has_ended(cluster, owed);
    check_nothing_is_owed(stage.history, owed);
    check_budgets_are_free(cluster, owed);
  });
  world.run_for(10ms);  // For the last releases.
}

}  // namespace

Outcome conclude(Cluster& cluster, Idleness idleness) {
  Stage& stage = cluster.stage();
  finish_work(cluster);
  // Kept apart, so that a job that is merely restless is still judged by the other rules.
  Verdict restless;
  if (idleness == Idleness::checked && stage.verdict.violations.empty()) {
    stage.world.trace("--- the job is idle");
    restless = wait_until_idle(cluster, patience_in(stage));
  }
  close_all(cluster);

  stage.buffers.check_untouched();
  if (stage.verdict.violations.empty()) {
    for (const auto check : {check_delivery, check_order, check_sessions, check_incarnations,
                             check_timing, check_detours}) {
      check(stage.history, stage.verdict);
    }
  }
  std::ranges::move(restless.violations, std::back_inserter(stage.verdict.violations));
  const auto& records = stage.history.records;
  const auto failed =
      std::ranges::count_if(records, [](auto& record) { return !record.succeeded(); });
  return {.violations = stage.verdict.violations,
          .longest_wait = stage.verdict.longest_wait,
          .operations = records.size(),
          .failed_operations = static_cast<std::uint64_t>(failed),
          .events = stage.world.events(),
          .simulated = stage.world.now() - World::dawn};
}

}  // namespace landfall::sim
