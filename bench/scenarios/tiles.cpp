#include <algorithm>
#include <numeric>

#include "bench/floors/plain_tcp.hpp"
#include "bench/harness/flow.hpp"
#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

/// How evenly the senders were served. Jain's index is 1 when all got the same.
Figures fairness(const std::vector<double>& bytes) {
  const double sum = std::accumulate(bytes.begin(), bytes.end(), 0.0);
  if (sum == 0) return nullptr;
  const double mean = sum / static_cast<double>(bytes.size());
  const double squares = std::inner_product(bytes.begin(), bytes.end(), bytes.begin(), 0.0);
  return {{"least_over_mean", std::ranges::min(bytes) / mean},
          {"most_over_mean", std::ranges::max(bytes) / mean},
          {"jain", sum * mean / squares}};
}

Figures measure_baselines(Session& session) {
  const Parameters& p = session.parameters();
  if (p.baseline_seconds == 0) return Figures::object();
  // One connection's thread cannot fill a fast link.
  const unsigned flows = std::max(4 / p.senders, 1U);
  const double plain_tcp_gbit_s = measure_plain_tcp(session, p.baseline_seconds, flows);
  auto& records = session.keep<Records>(session, p.senders, p.baseline_seconds);
  records.run(session.start_together());
  return {{"idle_link_us", records.waits()["record_us"]}, {"plain_tcp_gbit_s", plain_tcp_gbit_s}};
}

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  warm_up(session, p.senders);
  Figures baselines = measure_baselines(session);

  // A lone sender needs a second tile in flight to keep the link full between two.
  Flows tiles(session, p.senders,
              {.bytes = p.tile_bytes, .in_flight = p.senders == 1 ? 2U : 1U, .receives_each = 2});
  Records& records = records_at_depth(session, p.senders, p.seconds);
  if (p.busy) session.occupy_workers();

  const std::int64_t start_ns = session.start_together();
  tiles.start(start_ns + to_ns(p.seconds));
  records.run(start_ns);
  tiles.finish();
  const std::vector<Usage> usage = session.gather_usage();
  const double usage_seconds = to_seconds(session.now_ns() - start_ns);
  const double task_seconds = session.task_seconds();
  const double clock_error_us = session.clock_error_us();
  // This comes last, so that the bare thread competes with the same busy workers.
  if (p.baseline_seconds > 0) {
    baselines["bare_record_us"] =
        measure_bare_records(session, p.baseline_seconds, p.records_per_second);
  }
  if (session.rank() != 0) return {};

  Figures figures = records.waits();
  figures["goodput_gbit_s"] =
      tiles.bytes() * 8 / static_cast<double>(tiles.last_message_ns() - start_ns);
  figures.update(baselines);
  if (p.senders > 1) figures["fairness"] = fairness(tiles.bytes_by_sender());
  figures["cores"] = cores_used(usage, usage_seconds);
  if (p.busy) figures["cores"]["receiver_tasks"] = task_seconds / usage_seconds;
  figures["clock_error_us"] = clock_error_us;
  return figures;
}

}  // namespace

Scenario tiles_scenario() {
  const std::string eight = "--senders 8 --cores 3 --workers 3 ";
  const std::string large = "--depth 1000 --records-per-second 100 --bytes ";
  const std::string wide = "--cores 16 --busy yes ";
  const std::string crowd = "--cores 0 --workers 1 ";
  return {
      .name = "tiles",
      .description = "The wait of records while tiles fill the receiver's link",
      .metric = "record_us.p99",
      .options = "--link 10gbit --cores 4 --workers 4 --depth 50000",
      .cases = {{"1x10g", ""},
                {"8x10g", eight},
                {"1x25g", "--link 25gbit"},
                {"8x25g", eight + "--link 25gbit"},
                {"1x10g-busy", "--busy yes"},
                {"8x10g-busy", eight + "--busy yes"},
                {"1x10g-busy-normal", "--busy yes --worker-class normal"},
                {"8x10g-busy-normal", eight + "--busy yes --worker-class normal"},
                {"8x25g-busy-normal", eight + "--busy yes --worker-class normal --link 25gbit"},
                {"1x10g-free-core", "--busy yes --workers 3"},
                {"1x10g-16-busy", wide + "--workers 16"},
                {"1x10g-16-urgent", wide + "--workers 16 --urgent-channel yes"},
                {"1x10g-16-urgent-bands", wide + "--workers 16 --urgent-channel yes --bands yes"},
                {"1x10g-16-reserved", wide + "--workers 16 --reserved-cores 2"},
                {"1x10g-16-free-core", wide + "--workers 15"},
                {"1x10g-16-busy-long-slice", wide + "--workers 16 --short-slice no"},
                {"1x10g-16-free-core-long-slice", wide + "--workers 15 --short-slice no"},
                {"1x25g-16-busy", wide + "--workers 16 --link 25gbit"},
                {"1x25g-16-reserved", wide + "--workers 16 --link 25gbit --reserved-cores 2"},
                {"1x25g-16-free-core", wide + "--workers 15 --link 25gbit"},
                {"8x10g-200k", eight + "--tile-bytes 200k"},
                {"8x10g-64k", eight + large + "64k"},
                {"8x10g-1m", eight + large + "1m"},
                {"8x10g-unpinned", crowd + "--senders 8"},
                {"8x10g-in-512", crowd + "--senders 8 --ranks 512"},
                {"8x10g-in-512-one-tag", crowd + "--senders 8 --ranks 512 --tags one"},
                {"511x10g", crowd + "--senders 511 --tile-bytes 1m --seconds 4"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
