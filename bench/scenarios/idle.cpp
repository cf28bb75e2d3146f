#include <algorithm>

#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  if (session.rank() == 0) post_unmatched_receives(session, p.senders, p.depth);

  const std::int64_t from_ns = session.start_together() + to_ns(p.settle_seconds);
  session.sleep_until(from_ns);
  const std::set<std::uint64_t> sockets_before = socket_inodes();
  const std::uint64_t opened_before = connections_opened();
  const double cpu_before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  session.sleep_until(from_ns + to_ns(p.seconds));
  const double percent = (cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before) / p.seconds * 100;
  const auto opened = static_cast<double>(connections_opened() - opened_before);
  const std::set<std::uint64_t> sockets = socket_inodes();
  const auto standing =
      std::ranges::count_if(sockets, [&](auto inode) { return sockets_before.contains(inode); });
  const double mib = resident_mib();

  // No rank may send before the slowest has read its clock.
  session.sleep_until(from_ns + to_ns(p.seconds + 0.1));
  const std::vector<double> percents = session.team().gather(percent);
  if (session.rank() != 0) return {};
  Figures figures{{"core_percent", percent},
                  {"silent_peer_core_percent", percentiles({percents.begin() + 1, percents.end()})},
                  {"sockets", sockets.size()},
                  {"standing_sockets", standing},
                  {"resident_mib", mib}};
  // On loopback, the count would include every other rank's and program's.
  if (p.own_networks() || !p.one_host) figures["connections_per_s"] = opened / p.seconds;
  return figures;
}

}  // namespace

Scenario idle_scenario() {
  // A link gives a rank an address of its own, so that each peer is a path to check.
  const std::string apart = "--ranks 512 --link 25gbit --settle-seconds 5 --seconds 10";
  return {
      .name = "idle",
      .description = "The CPU of a rank whose receives wait for silent peers",
      .metric = "core_percent",
      .options = "--depth 50000 --seconds 2",
      .cases = {{"511-peers", "--senders 511"},
                {"7-peers", "--senders 7"},
                {"511-addresses", "--senders 511 " + apart},
                {"511-addresses-tracked", "--senders 511 --conntrack yes " + apart},
                {"16-of-511-addresses", "--senders 16 " + apart}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
