#include <algorithm>
#include <numeric>

#include <fmt/format.h>

#include "bench/floors/plain_tcp.hpp"
#include "bench/harness/flow.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

/// From the common start to the arrival of the last message, with the CPU of both ends.
Figures measure(Session& session, const FlowShape& shape) {
  const Parameters& p = session.parameters();
  constexpr unsigned plain_flows = 4;
  const double plain_gb_per_s = p.baseline_seconds > 0
                                    ? measure_plain_tcp(session, p.baseline_seconds, plain_flows,
                                                        shape.bytes * shape.in_flight) /
                                          8
                                    : 0;
  Flows flows(session, p.senders, shape);
  if (p.busy) session.occupy_workers();

  const std::int64_t start_ns = session.start_together();
  flows.start(start_ns + to_ns(p.seconds));
  flows.finish();
  const std::vector<Usage> usage = session.gather_usage();
  const double bytes =
      session.team().reduce(flows.bytes(), [](double& sum, double part) { sum += part; });
  if (session.rank() != 0) return {};

  const double seconds = to_seconds(flows.last_message_ns() - start_ns);
  const double messages = bytes / static_cast<double>(shape.bytes);
  const double gigabytes = bytes / 1e9;
  const Usage all = std::accumulate(usage.begin(), usage.end(), Usage{});
  const double cpu_seconds = all.total - all.verifying;
  Figures figures{{"messages_per_s", messages / seconds},
                  {"gb_per_s", gigabytes / seconds},
                  {"cpu_us_per_message", cpu_seconds * 1e6 / messages},
                  {"cpu_s_per_gb", cpu_seconds / gigabytes},
                  {"verifying_cpu_s_per_gb", all.verifying / gigabytes},
                  {"cores", cores_used(usage, seconds)}};
  if (p.baseline_seconds > 0) {
    figures["plain_tcp"] = {
        {"messages_per_s", plain_gb_per_s * 1e9 / static_cast<double>(shape.bytes)},
        {"gb_per_s", plain_gb_per_s}};
  }
  return figures;
}

Figures measure_rate(Session& session) {
  const Parameters& p = session.parameters();
  return measure(session,
                 {.bytes = p.bytes, .in_flight = std::max(p.depth, 1U), .one_tag = p.one_tag()});
}

Figures measure_bulk(Session& session) {
  constexpr std::uint64_t bytes_in_flight = 32 << 20;
  const Parameters& p = session.parameters();
  const auto fitting = std::clamp<std::uint64_t>(bytes_in_flight / p.bytes, 4, 1000);
  return measure(session, {.bytes = p.bytes,
                           .in_flight = p.depth > 0 ? p.depth : static_cast<std::uint32_t>(fitting),
                           .receives_each = 2,
                           .one_tag = p.one_tag()});
}

}  // namespace

Scenario rate_scenario() {
  const std::string ring = "--ring yes --senders 7 --cores 4 --seconds 3 ";
  return {
      .name = "rate",
      .description = "Small messages a second between two ranks",
      .metric = "messages_per_s",
      .higher_is_better = true,
      .options = "--cores 12 --seconds 1 --depth 1000 --baseline-seconds 0",
      .cases = {{"1k", ""},
                {"50k", "--depth 50000"},
                {"1k-8-threads", "--workers 8"},
                {"50k-8-threads", "--depth 50000 --workers 8"},
                {"1k-3-senders", "--senders 3 --cores 8 --workers 4"},
                {"1k-one-tag", "--tags one"},
                {"500k", "--depth 500000 --seconds 3"},
                {"1k-ring", ring},
                {"50k-ring", ring + "--depth 50000"},
                {"50k-in-512", "--depth 50000 --cores 0 --ranks 512"},
                {"50k-in-512-one-tag", "--depth 50000 --cores 0 --ranks 512 --tags one"}},
      .run_rank = in_session(measure_rate),
  };
}

Scenario bulk_scenario() {
  std::vector<Case> cases;
  for (unsigned kib = 4; kib <= 256 << 10; kib *= 2) {
    const std::string size = kib < 1024 ? fmt::format("{}k", kib) : fmt::format("{}m", kib >> 10);
    cases.push_back({size, "--bytes " + size});
  }
  return {
      .name = "bulk",
      .description = "Bytes a second between two ranks, by message size",
      .metric = "gb_per_s",
      .higher_is_better = true,
      .options = "--cores 12 --workers 4 --seconds 0.6 --baseline-seconds 0",
      .cases = std::move(cases),
      .run_rank = in_session(measure_bulk),
  };
}

}  // namespace landfall::bench
