#include "bench/harness/parameters.hpp"

#include <CLI/CLI.hpp>

#include "bench/harness/payload.hpp"
#include "launch/shaping/link_rate.hpp"
#include "launch/shaping/path_options.hpp"
#include "replay/run/workers.hpp"

namespace landfall::bench {
namespace {

CLI::Option* as_parameter(CLI::Option* option) { return option->take_last()->group("Parameters"); }

std::uint64_t bits_per_second(const std::string& rate) {
  return rate == "none" ? 0 : launch::parse_link_rate(rate);
}

CLI::Option* add(CLI::App& app, const char* name, auto& field, const char* help) {
  return as_parameter(app.add_option(name, field, help));
}

void add_size(CLI::App& app, const char* name, std::uint64_t& field, const char* help) {
  add(app, name, field, help)
      ->check(CLI::Range(std::uint64_t{sizeof(Stamp)}, std::uint64_t{4} << 30))
      ->transform(CLI::AsSizeValue(false).description(""));
}

void add_machine_options(CLI::App& app, Parameters& p) {
  add(app, "--senders", p.senders, "Ranks that send to rank 0")->check(CLI::Range(1, 4095));
  add(app, "--ranks", p.ranks, "Size of the job, if it is to hold idle ranks too")
      ->check(CLI::Range(0, 4096));
  add(app, "--link", p.link, "Rate of each rank's link, such as 10gbit, or none");
  for (CLI::Option* option : launch::add_path_options(app, p.paths)) as_parameter(option);
  add(app, "--stall-us", p.paths.stall_us,
      "Stall each link for a third of the time, for this long on average")
      ->check(CLI::Range(0, 1'000'000))
      ->needs("--delay-us");
  as_parameter(launch::add_short_slice_option(app, p.short_slice));
  add(app, "--cores", p.cores, "Cores that each rank has to itself (0: ranks share all)");
  add(app, "--fat", p.fat,
      "Only rank 0 has those cores and workers; the others share what is left");
  add(app, "--workers", p.workers, "Threads that run callbacks and post from them (0: no pool)")
      ->check(CLI::Range(0, 1024));
  add(app, "--reserved-cores", p.reserved_cores,
      "Cores that Landfall's own threads take from the workers");
  add(app, "--worker-class", p.worker_class, "Scheduling class of the workers")
      ->check(CLI::IsMember({"background", "normal"}));
  add(app, "--pin", p.pin, "Pin each worker to a core (yes or no)");
  add(app, "--queue", p.queue, "ThreadPool, one whose idle workers sleep on the sockets, or a ring")
      ->check(CLI::IsMember({"plain", "cooperating", "ring"}));
  add(app, "--busy", p.busy, "Keep every worker computing (yes or no)");
}

void add_traffic_options(CLI::App& app, Parameters& p) {
  add(app, "--seconds", p.seconds, "Length of the measurement")->check(CLI::Range(0.01, 600.0));
  add_size(app, "--bytes", p.bytes, "Size of each timed message, such as 64k");
  add_size(app, "--tile-bytes", p.tile_bytes, "Size of the tiles that load the link");
  add(app, "--records-per-second", p.records_per_second,
      "Timed messages, from all senders together")
      ->check(CLI::Range(1.0, 1e6));
  add(app, "--depth", p.depth,
      "Receives posted, transfers in flight, early messages, or columns a core")
      ->check(CLI::Range(0, 8'000'000));
  add(app, "--tags", p.tags, "A tag for each operation, or one for all")
      ->check(CLI::IsMember({"many", "one"}));
  add(app, "--baseline-seconds", p.baseline_seconds,
      "tiles, rate, bulk: time for each baseline, such as plain TCP (0: none)")
      ->check(CLI::Range(0.0, 60.0));
  add(app, "--settle-seconds", p.settle_seconds, "idle: time for the work of joining to die down")
      ->check(CLI::Range(0.0, 600.0));
  add(app, "--conntrack", p.conntrack,
      "idle: track rank 0's connections, as a firewall does (yes or no)");
  add(app, "--reverse", p.reverse, "early: receive in reverse tag order (yes or no)");
  add(app, "--ring", p.ring,
      "rate, bulk: every rank sends to the next, and not to rank 0 (yes or no)");
  add(app, "--face", p.face, "swap: one piece, or 16-byte runs packed by hand or given as they are")
      ->check(CLI::IsMember({"whole", "packed", "runs"}));
  add(app, "--fault", p.fault, "failure: what befalls the last rank")
      ->check(CLI::IsMember({"kill", "stop", "cut"}));
  add(app, "--circulating", p.circulating,
      "fat: blocks that are on their way, or wait for a worker")
      ->check(CLI::PositiveNumber);
  add(app, "--block-every", p.block_every, "fat: one message in so many may be larger than --bytes")
      ->check(CLI::PositiveNumber);
  add(app, "--tile-rate", p.tile_rate, "fat: tiles that flow each way, such as 25gbit, or none");
  add(app, "--recovered", p.recovered,
      "fat: first lose a rank, and go on in the next view (yes or no)");
}

void add_graph_options(CLI::App& app, Parameters& p) {
  add(app, "--graph", p.graph, "graph: a benchmark graph, a pattern or a graph file");
  add(app, "--seed", p.seed, "graph, fat: another seed than the benchmark's, for fresh traffic");
  add(app, "--tasks", p.tasks, "graph: another number of tasks than the benchmark's");
  add_size(app, "--block-bytes", p.block_bytes, "graph, fat: the size of the largest block");
  add(app, "--steps", p.steps, "graph: a pattern's hops, rounds or iterations; swap: swaps");
  add(app, "--pattern", p.pattern, "fine: the columns that a task depends on")
      ->check(CLI::IsMember({"stencil", "nearest", "fft", "tree", "all-to-all"}));
  add(app, "--work-us", p.work_us,
      "The length of busy tasks (default: 500); fine: one length instead of the search");
  add(app, "--receives", p.receives, "graph, fine: post all receives early, in a window, or late")
      ->check(CLI::IsMember({"early", "window", "late"}));
  add(app, "--bulk-sends", p.bulk_sends, "graph: cap on large sends in flight (0: none)");
  add(app, "--urgent-every", p.urgent_every,
      "graph: one record in so many has the highest priority, and is timed apart (0: none)");
  add(app, "--urgent-channel", p.urgent_channel,
      "Send the timed or urgent records on an urgent channel (yes or no)");
  add(app, "--broadcast", p.broadcast,
      "graph: send a hub's popular tiles in this way, with no store")
      ->check(CLI::IsMember({"direct", "binomial", "chain"}));
  add(app, "--floor", p.floor, "graph, fat: measure this floor, and no messaging system")
      ->check(CLI::IsMember({"shared-memory", "hub"}));
}

}  // namespace

std::uint64_t Parameters::link_bits_per_second() const { return bits_per_second(link); }

std::uint64_t Parameters::tile_bits_per_second() const { return bits_per_second(tile_rate); }

WorkerClass Parameters::scheduling_class() const {
  return replay::worker_class_named(worker_class);
}

void add_options(CLI::App& app, Parameters& p) {
  add_machine_options(app, p);
  add_traffic_options(app, p);
  add_graph_options(app, p);
}

}  // namespace landfall::bench
