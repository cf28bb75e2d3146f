#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  warm_up(session, p.senders);
  Records& records = records_at_depth(session, p.senders, p.seconds);
  if (p.busy) session.occupy_workers();

  const std::int64_t start_ns = session.start_together();
  records.run(start_ns);
  const std::vector<Usage> usage = session.gather_usage();
  const double seconds = to_seconds(session.now_ns() - start_ns);
  const double clock_error_us = session.clock_error_us();
  if (session.rank() != 0) return {};

  Figures figures = records.waits();
  figures["cores"] = cores_used(usage, seconds);
  figures["clock_error_us"] = clock_error_us;
  return figures;
}

}  // namespace

Scenario notice_scenario() {
  return {
      .name = "notice",
      .description = "The wait of records on an idle link, by the number of receives posted",
      .metric = "record_us.p99",
      .options = "--cores 4 --seconds 1 --depth 50000",
      .cases = {{"50k", ""},
                {"0", "--depth 0"},
                {"5k", "--depth 5000"},
                {"500k", "--depth 500000"},
                {"50k-one-tag", "--tags one"},
                {"50k-unpinned", "--cores 0"},
                {"50k-in-512", "--cores 0 --ranks 512"},
                {"50k-in-512-one-tag", "--cores 0 --ranks 512 --tags one"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
