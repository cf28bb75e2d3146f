#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"
#include "runtime/run/usage.hpp"

namespace landfall::bench {
namespace {

/// Lets the work of joining and posting die down.
constexpr double settle_seconds = 1;

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  if (session.rank() == 0) post_unmatched_receives(session, p.senders, p.depth);

  const std::int64_t from_ns = session.start_together() + to_ns(settle_seconds);
  session.sleep_until(from_ns);
  const double before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  session.sleep_until(from_ns + to_ns(p.seconds));
  const double percent = (cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - before) / p.seconds * 100;
  const std::uint32_t sockets = runtime::open_sockets();
  const double mib = resident_mib();

  // No rank may speak before the slowest has read its clock.
  session.sleep_until(from_ns + to_ns(p.seconds + 0.1));
  const std::vector<double> percents = session.team().gather(percent);
  if (session.rank() != 0) return {};
  return {{"core_percent", percent},
          {"silent_peer_core_percent", percentiles({percents.begin() + 1, percents.end()})},
          {"sockets", sockets},
          {"resident_mib", mib}};
}

}  // namespace

Scenario idle_scenario() {
  return {
      .name = "idle",
      .description = "The CPU of a rank whose receives wait for silent peers",
      .metric = "core_percent",
      .options = "--depth 50000 --seconds 2",
      .cases = {{"511-peers", "--senders 511"}, {"7-peers", "--senders 7"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
