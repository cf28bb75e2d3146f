#include "bench/harness/graph_run.hpp"

#include <algorithm>

#include "bench/harness/broadcast_trees.hpp"
#include "bench/harness/greetings.hpp"
#include "launch/shaping/star.hpp"
#include "replay/plan/part_file.hpp"
#include "replay/plan/simulation.hpp"
#include "replay/run/replay.hpp"
#include "replay/run/workers.hpp"

namespace landfall::bench {
namespace {

using replay::Window;

constexpr std::uint32_t late_receives = 256;

Window window_of(const Parameters& p) {
  Window window = replay::default_window(cores_of(p), p.one_host ? p.active_ranks() : 1);
  if (p.receives == "early" || !p.broadcast.empty())
    window = {.memory_bytes = UINT64_MAX, .receives = Window::unlimited};
  if (p.receives == "late") window.receives = late_receives;
  if (p.bulk_sends > 0) window.bulk_sends = p.bulk_sends;
  return window;
}

/// Both ends know a block's position, so they choose the same records.
void make_urgent(replay::Part& part, std::uint32_t every) {
  for (replay::BlockIndex index = 0; index < part.blocks.size(); ++index) {
    replay::Part::Block& block = part.blocks[index];
    if (block.bytes > replay::max_record_bytes || block.position % every != 0) continue;
    if (part.is_incoming(index)) {
      block.priority = replay::urgent_priority;
      continue;
    }
    for (auto send = part.sends_begin(index); send < part.tasks[index].sends_end; ++send)
      part.sends[send].priority = replay::urgent_priority;
  }
}

/// The scheduler, and the system that has joined its job with it.
struct Runtime {
  Runtime(const System& system, const Parameters& p)
      : scheduler(options_of(p)), messenger(system.join(scheduler)) {
    if (p.urgent_channel) messenger->open_urgent_channel();
    if (system.is_landfall) greet_all(*messenger);  // The peers do so as they join.
  }

  static replay::SchedulerOptions options_of(const Parameters& p) {
    replay::SchedulerOptions options = replay::worker_options(
        std::max(p.workers, 1U), p.scheduling_class(), p.pin, p.reserved_cores);
    options.prompt_callbacks = p.bulk_sends > 0 || p.receives == "late";
    return options;
  }

  std::optional<replay::Report> run(replay::Part part, const Parameters& p) {
    if (p.urgent_every > 0) make_urgent(part, p.urgent_every);
    if (p.queue == "cooperating") scheduler.cooperate([&] { return messenger->make_idle_wait(); });
    replay::Report report = replay::run_part(part, *messenger, scheduler, {.window = window_of(p)});
    if (messenger->rank() != 0) return std::nullopt;
    return report;
  }

  replay::Scheduler scheduler;
  std::unique_ptr<replay::Messenger> messenger;
};

}  // namespace

unsigned cores_of(const Parameters& p) { return p.cores > 0 ? p.cores : std::max(p.workers, 1U); }

Parameters take_place_in_fat_job(Parameters p, Rank rank) {
  const std::vector<unsigned> all = os::allowed_cores();
  if (p.one_host && p.cores > 0 && p.cores < all.size()) {
    os::confine_this_thread(rank == 0 ? std::span(all).first(p.cores)
                                      : std::span(all).subspan(p.cores));
  }
  if (rank == 0) return p;
  p.cores = cores_of(p);  // Every rank must plan for the same machine.
  p.workers = 0;
  p.reserved_cores = 0;
  return p;
}

std::optional<replay::Report> run_graph(const System& system, const Parameters& p,
                                        const replay::Graph& graph, bool simulate) {
  const replay::Plan plan(
      graph, {p.active_ranks(), cores_of(p), static_cast<double>(p.link_bits_per_second())});
  Runtime runtime(system, p);
  if (!p.broadcast.empty()) {
    runtime.messenger = std::make_unique<BroadcastTrees>(std::move(runtime.messenger),
                                                         runtime.scheduler, plan, p.broadcast);
  }
  auto report = runtime.run(plan.part(runtime.messenger->rank()), p);
  if (!report) return report;
  if (p.one_host) report->totals = plan.totals_with_burst(launch::Star::burst_bytes);
  if (simulate) report->totals.ideal_seconds = replay::simulate_ideal_links(plan, window_of(p));
  return report;
}

std::optional<replay::Report> run_parts(const System& system, const Parameters& p,
                                        const std::filesystem::path& folder) {
  Runtime runtime(system, p);
  return runtime.run(replay::read_part(folder, runtime.messenger->rank()), p);
}

}  // namespace landfall::bench
