#include <numeric>

#include "bench/fat/messages.hpp"
#include "bench/fat/tile_streams.hpp"
#include "bench/floors/echoes.hpp"
#include "bench/harness/graph_run.hpp"
#include "bench/harness/recovery.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

/// Time for the connections to open and the queues to fill, as a share of the measured time.
constexpr double warm_up_share = 0.5;

/// Makes this rank ready for the echoes, and says how its tiles travel.
fat::FindTilePath connect(Session& session, fat::Chains* chains) {
  const std::string& floor = session.parameters().floor;
  if (floor == "hub") {
    fat::BareTcp bare = fat::connect_by_bare_tcp(session, chains);
    if (chains != nullptr) chains->prepare(*bare.courier);
    return std::move(bare.tiles);
  }
  if (chains != nullptr) {
    chains->prepare(floor.empty() ? fat::courier_by_messages(session, *chains)
                                  : fat::courier_by_memory(session, *chains));
  } else if (floor.empty()) {
    fat::echo_messages(session);
  }
  return fat::tiles_by_messages(session);
}

Figures figures_of(const Parameters& p, fat::Chains::Tally tally, const std::vector<Usage>& usage) {
  const double work_seconds = to_seconds(tally.work.count());
  const auto blocks = static_cast<double>(tally.blocks);
  const Usage& own = usage.front();
  const Usage neighbours = std::accumulate(usage.begin() + 1, usage.end(), Usage{});
  const double overhead_seconds = own.total - own.verifying - work_seconds;
  Figures figures{{"records_per_s", blocks / p.seconds},
                  {"gbit_s", static_cast<double>(tally.bytes) * 8 / 1e9 / p.seconds},
                  {"busy_share", work_seconds / p.seconds / cores_of(p)},
                  {"cores_outside_tasks", overhead_seconds / p.seconds},
                  {"cpu_us_per_record", overhead_seconds * 1e6 / blocks},
                  {"progress_cores", (own.progress - own.verifying) / p.seconds},
                  {"neighbours_cores", neighbours.total / p.seconds}};
  if (!tally.waits_us.empty()) figures["record_us"] = percentiles(std::move(tally.waits_us));
  return figures;
}

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  fat::Chains* const chains = session.rank() == 0 ? &session.keep<fat::Chains>(session) : nullptr;
  fat::TileStreams tiles(session, connect(session, chains));

  const std::int64_t start_ns = session.start_together();
  const std::int64_t from_ns = start_ns + to_ns(p.seconds * warm_up_share);
  const std::int64_t until_ns = from_ns + to_ns(p.seconds);
  tiles.start(start_ns, until_ns);
  if (chains != nullptr) chains->start(from_ns, until_ns);
  session.sleep_until(from_ns);
  const Usage before = Usage::so_far();
  session.sleep_until(until_ns);
  const Usage used = Usage::so_far() - before;

  fat::Chains::Tally tally = chains != nullptr ? chains->finish() : fat::Chains::Tally{};
  const double tile_gbit_s = tiles.finish();
  const std::vector<Usage> usage = session.team().gather(used);
  if (chains == nullptr) return {};
  Figures figures = figures_of(p, std::move(tally), usage);
  if (p.tile_bits_per_second() > 0) figures["tile_gbit_s"] = tile_gbit_s;
  if (!p.floor.empty()) figures["floor_records_per_s"] = figures["records_per_s"];
  return figures;
}

Figures run_rank(const System& system, const Parameters& p) {
  return in_session(measure)(p.recovered ? after_a_recovery(system) : system, p);
}

/// Bad parameters are reported once, and not by every rank.
Figures check_and_run(const Parameters& p, const RunJob& run_job) {
  const fat::Layout checked(p);
  if (p.workers == 0) throw std::invalid_argument("the fat rank needs workers");
  if (p.tile_bits_per_second() > 0 && p.floor == "shared-memory") {
    throw std::invalid_argument("that floor has no tiles");
  }
  return run_job({});
}

}  // namespace

Scenario fat_scenario() {
  const std::string blocks = "--work-us 1000 --block-bytes 1m --circulating 400 --depth 1600";
  return {
      .name = "fat",
      .description = "Records a second that a rank of many cores exchanges between its tasks",
      .metric = "records_per_s",
      .higher_is_better = true,
      .options = "--fat yes --senders 16 --cores 24 --workers 24 --work-us 150 --depth 50000",
      .cases = {{"150us", ""},
                {"50us", "--work-us 50"},
                {"300us", "--work-us 300"},
                {"1ms", "--work-us 1000"},
                {"20ms", "--work-us 20000 --circulating 200 --seconds 3"},
                {"2-peers", "--senders 2"},
                {"64-peers", "--senders 64"},
                {"shallow", "--circulating 1000"},
                {"32k", "--work-us 300 --bytes 32k --circulating 2000 --depth 12000"},
                {"blocks", blocks},
                {"blocks-12-cores", blocks + " --cores 12 --workers 12"},
                {"blocks-1-in-8", blocks + " --block-every 8"},
                {"tiles", "--tile-rate 25gbit --seconds 3"},
                {"one-tag", "--tags one"},
                {"one-tag-one-peer", "--tags one --senders 1"},
                {"recovered", "--recovered yes"}},
      .run_rank = run_rank,
      .run_case = check_and_run,
  };
}

}  // namespace landfall::bench
