#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "bench/harness/flow.hpp"
#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

/// The time that errors get to appear: promised for a silent rank, and ample for a crash.
constexpr double silence_seconds = 10;
constexpr double crash_seconds = 1.5;

/// What became of the operations that named the victim.
struct Errors {
  std::int64_t last_ns = 0;
  std::uint64_t unanswered = 0;
};

[[noreturn]] void suffer(const std::string& fault) {
  if (fault == "cut") {
    // Only the launcher's own namespaces have an interface of this name.
    launch::run_command({"ip", "link", "set", "star0", "down"});
    std::this_thread::sleep_for(std::chrono::hours(1));
  }
  std::raise(fault == "kill" ? SIGKILL : SIGSTOP);
  std::_Exit(EXIT_FAILURE);
}

/// A rank's traffic with the victim.
struct Doomed {
  FlowSender* sender = nullptr;
  FlowReceiver* receiver = nullptr;

  [[nodiscard]] Errors errors() const {
    const FlowEnd& flow = sender != nullptr ? *sender : static_cast<FlowEnd&>(*receiver);
    return {flow.last_error_ns(), flow.unanswered()};
  }
};

/// The victim sends tiles to rank 0 and takes them from rank 1. The others only wait for it.
Doomed involve_victim(Session& session, Rank victim, FlowShape tiles) {
  tiles.may_fail = true;
  if (session.rank() == 1) return {.sender = &session.keep<FlowSender>(session, victim, tiles)};
  if (session.rank() != victim) {
    return {.receiver = &session.keep<FlowReceiver>(session, victim, tiles)};
  }
  return {&session.keep<FlowSender>(session, 0, tiles),
          &session.keep<FlowReceiver>(session, 1, tiles)};
}

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  if (p.senders < 2) throw std::invalid_argument("failure takes at least two senders");
  const Rank victim = p.senders;
  const Rank healthy = p.senders - 1;
  const double after_seconds = p.fault == "kill" ? crash_seconds : silence_seconds;
  warm_up(session, healthy);

  const FlowShape shape{.bytes = p.tile_bytes, .in_flight = 2, .receives_each = 2};
  Flows tiles(session, healthy, shape);
  const Doomed doomed = involve_victim(session, victim, shape);
  Records& records = records_at_depth(session, healthy, p.seconds + after_seconds);

  const std::int64_t start_ns = session.start_together();
  const std::int64_t fault_ns = start_ns + to_ns(p.seconds);
  const std::int64_t end_ns = fault_ns + to_ns(after_seconds);
  tiles.start(end_ns);
  if (doomed.sender != nullptr) doomed.sender->start(INT64_MAX);
  if (session.rank() == victim) {
    session.sleep_until(fault_ns);
    suffer(p.fault);
  }
  session.shrink_team(victim);

  double bits_before = 0;
  double bits_after = 0;
  if (session.rank() == 0) {
    session.sleep_until(fault_ns);
    const double healthy_bytes = tiles.bytes();
    bits_before =
        (healthy_bytes + static_cast<double>(doomed.receiver->messages() * shape.bytes)) * 8;
    session.sleep_until(end_ns);
    bits_after = (tiles.bytes() - healthy_bytes) * 8;
  }
  records.run(start_ns);
  tiles.finish();
  const Errors errors =
      session.team().reduce(doomed.errors(), [](Errors& into, const Errors& other) {
        into = {std::max(into.last_ns, other.last_ns), into.unanswered + other.unanswered};
      });
  if (session.rank() != 0) return {};

  const Figures last =
      errors.last_ns > 0 ? Figures(to_seconds(errors.last_ns - fault_ns)) : Figures();
  return {{"slowest_error_seconds", errors.unanswered == 0 ? last : Figures()},
          {"last_error_seen_seconds", last},
          {"operations_left_hanging", errors.unanswered},
          {"record_before_us", records.waits(start_ns, fault_ns)["record_us"]},
          {"record_after_us", records.waits(fault_ns, end_ns)["record_us"]},
          {"goodput_before_gbit_s", bits_before / p.seconds / 1e9},
          {"goodput_after_gbit_s", bits_after / after_seconds / 1e9}};
}

}  // namespace

Scenario failure_scenario() {
  return {
      .name = "failure",
      .description = "The time to every error when a rank fails, and the harm to the others",
      .metric = "slowest_error_seconds",
      .options = "--link 10gbit --senders 4 --cores 4 --workers 2 --tile-bytes 16m --depth 50000",
      .cases = {{"kill", "--fault kill"}, {"stop", "--fault stop"}, {"cut", "--fault cut"}},
      .run_rank = in_session(measure),
      .loses_a_rank = true,
  };
}

}  // namespace landfall::bench
