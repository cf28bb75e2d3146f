#include "replay/run/attempt.hpp"

#include <algorithm>
#include <fstream>

#include <fmt/format.h>

#include "common/random.hpp"
#include "replay/run/breakdown.hpp"

namespace landfall::replay {
namespace {

using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds attention_period{100};

double seconds(nanoseconds time) { return std::chrono::duration<double>(time).count(); }

/// Over all parts this sums to 0, if each block that one end relays is relayed at the other too.
std::uint64_t relay_balance(const Part& part) {
  std::uint64_t balance = 0;
  for (BlockIndex block = 0; block < part.blocks.size(); ++block) {
    if (part.blocks[block].is_relayed == 0) continue;
    const std::uint64_t weight = common::mix(part.blocks[block].position) | 1;
    balance += part.is_incoming(block)
                   ? -weight
                   : weight * (part.tasks[block].sends_end - part.sends_begin(block));
  }
  return balance;
}

}  // namespace

/// The figures of one rank, or of several merged. Percentiles and means wait for the last merge.
struct Attempt::Figures {
  Report report;
  Waits record_waits;
  Waits callback_waits;
  Waits urgent_waits;
  std::uint64_t disk_bytes = 0;  ///< Not merged.

  void merge(const Figures& other) {
    const auto add = [&](auto member) { report.*member += other.report.*member; };
    const auto keep_largest = [&](auto member) {
      report.*member = std::max(report.*member, other.report.*member);
    };
    add(&Report::digest);
    add(&Report::page_faults);
    add(&Report::progress_cores_mean);
    add(&Report::all_workers);
    add(&Report::worker_time);
    keep_largest(&Report::seconds);
    keep_largest(&Report::startup_seconds);
    keep_largest(&Report::clock_error_us);
    keep_largest(&Report::progress_cores_max);
    keep_largest(&Report::peak_rss_mb);
    keep_largest(&Report::max_sockets);
    keep_largest(&Report::max_in_flight);
    keep_largest(&Report::checkpoints);
    keep_largest(&Report::earlier_seconds);
    record_waits.merge(other.record_waits);
    callback_waits.merge(other.callback_waits);
    urgent_waits.merge(other.urgent_waits);
  }

  [[nodiscard]] Report finish() const {
    Report whole = report;
    whole.records = record_waits.count();
    whole.record = record_waits.percentiles();
    whole.record_callback = callback_waits.percentiles();
    whole.urgent_record = urgent_waits.percentiles();
    // Until here, these two held CPU seconds.
    const double span = std::max(whole.seconds, 1e-9);
    whole.progress_cores_mean /= span * whole.totals.machine.ranks;
    whole.progress_cores_max /= span;
    WorkerTime& time = whole.worker_time;
    time.idle = std::max(0.0, whole.seconds * static_cast<double>(whole.all_workers) - time.work -
                                  time.overrun - time.preempted - time.overhead);
    whole.seconds += whole.earlier_seconds;
    return whole;
  }
};

Attempt::Attempt(Messenger& messenger, std::span<const Rank> members, Scheduler& scheduler,
                 const ReplayOptions& options)
    : messenger_(messenger), scheduler_(scheduler), options_(options), team_(messenger, members) {
  messenger_.on_failure([failure = failure_](const Error& error) { failure->raise(error); });
}

void Attempt::agree_on_graph(const Part& part) {
  struct Terms {
    std::uint64_t fingerprint;
    double link_bits_per_second;
    std::uint32_t has_a_breakdown;
    std::uint32_t knows_relays;
  };
  const Terms own{part.totals.fingerprint, part.totals.machine.link_bits_per_second,
                  options_.breakdown_path.empty() ? 0U : 1U, part.knows_relays ? 1U : 0U};
  const Terms leaders = team_.broadcast(own);
  const auto require_same = [&](auto term, const auto& difference) {
    if (const auto first = leaders.*term, mine = own.*term; first != mine) {
      throw std::invalid_argument(fmt::format("ranks {} and {} have {}", team_.member(0),
                                              messenger_.rank(), difference(first, mine)));
    }
  };
  require_same(&Terms::fingerprint, [](auto, auto) { return "different graphs"; });
  require_same(&Terms::has_a_breakdown,
               [](auto, auto) { return "different options: give --breakdown to all, or to none"; });
  require_same(&Terms::knows_relays, [](auto, auto) {
    return "parts from different versions of Landfall: run `landfall prepare` again";
  });
  require_same(&Terms::link_bits_per_second, [](double first, double mine) {
    return fmt::format(
        "parts for different links, of {:.0f} and {:.0f} bit/s: give all the same --link", first,
        mine);
  });
}

void Attempt::start(const Part& part, Resumption resumption) {
  part_ = &part;
  runner_.emplace(part, options_.window, messenger_, scheduler_, *failure_, std::move(resumption));
  if (!options_.trace_path.empty() || !options_.breakdown_path.empty()) runner_->record_spans();
  ready_at_ = Clock::now();
  // This is also a barrier, so clocks are compared while no rank is busy warming its memory.
  const auto add = [](std::uint64_t& sum, std::uint64_t more) { sum += more; };
  if (team_.broadcast(team_.reduce(relay_balance(part), add)) != 0) {
    throw std::invalid_argument(
        "the parts were prepared for different numbers of cores: prepare all again, with "
        "the same --cores");
  }
  clock_ = team_.synchronize_clocks();
  runner_->post_receives(clock_);

  team_.reduce(std::byte{}, [](std::byte&, std::byte) {});
  before_ = Usage::now(scheduler_);
  start_ns_ = team_.broadcast(clock_.ns(Clock::now()));
  started_at_ = Clock::now();
  runner_->start();
}

void Attempt::wait_until(const std::function<bool()>& holds) {
  for (bool held = holds();; held = holds()) {
    if (failure_->raised()) throw failure_->exception();
    if (options_.on_progress && (held || Clock::now() >= next_progress_)) {
      options_.on_progress(runner_->tasks_done());
      next_progress_ = Clock::now() + attention_period / 2;
    }
    if (held) return;
    scheduler_.wait_for_alert(attention_period);
  }
}

Report Attempt::conclude(const History& history) {
  wait_until([this] { return runner_->finished(); });
  team_.barrier();
  const Figures own = measure(history);
  const Figures all = team_.reduce(own, std::mem_fn(&Figures::merge));
  if (!options_.breakdown_path.empty()) gather_breakdown(own, all.finish());
  if (team_.leads() && options_.on_report) options_.on_report(all.finish());
  return team_.broadcast(all.finish());
}

void Attempt::gather_breakdown(const Figures& own, const Report& report) {
  const std::vector<Span>& spans = runner_->spans();
  const std::array quarters = quarters_of(*part_, spans, start_ns_);
  const double most_done = team_.broadcast(quantile(team_.gather(quarters.back()), 0.9));
  const std::vector<RankTimes> ranks = team_.gather(
      RankTimes{.rank = messenger_.rank(),
                .joined = seconds(joined_at_ - options_.launched_at),
                .ready = seconds(ready_at_ - options_.launched_at),
                .quarters = quarters,
                .activities = activities_of(*part_, spans, scheduler_.workers(), start_ns_,
                                            start_ns_ + static_cast<std::int64_t>(most_done * 1e9)),
                .worker_time = own.report.worker_time,
                .progress_cpu = own.report.progress_cores_mean,
                .disk_bytes = own.disk_bytes});
  Waits tiles;
  for (BlockIndex block = part_->tasks.size(); block < spans.size(); ++block) {
    if (part_->blocks[block].bytes > max_record_bytes && spans[block].end_ns != 0)
      tiles.add(spans[block].end_ns - spans[block].begin_ns);
  }
  tiles = team_.reduce(tiles, std::mem_fn(&Waits::merge));
  if (team_.leads()) breakdown_ = breakdown_text(report, tiles.percentiles(), ranks);
}

void Attempt::write_files() {
  scheduler_.wait_until_idle();
  if (!breakdown_.empty() && !(std::ofstream(options_.breakdown_path) << breakdown_).flush()) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot write " + options_.breakdown_path);
  }
  if (options_.trace_path.empty()) return;
  replay::write_trace(options_.trace_path, *part_, runner_->spans(), start_ns_);
}

Exception Attempt::fail(const std::exception& error) {
  const auto* const known = dynamic_cast<const Exception*>(&error);
  failure_->raise({known != nullptr ? known->code() : ErrorCode::invalid_argument, error.what()});
  return failure_->exception();
}

Attempt::Figures Attempt::measure(const History& history) {
  const Usage after = Usage::now(scheduler_);
  const std::uint32_t sockets = std::max(messenger_.peak_sockets(), open_sockets());
  const JobClock later = team_.synchronize_clocks();
  const nanoseconds drift = std::chrono::abs(later.offset - clock_.offset);
  const Tally tally = runner_->tally();
  const double progress_cpu = seconds(after.progress_cpu - before_.progress_cpu);
  const double earlier = seconds(started_at_ - history.first_start.value_or(started_at_));
  const Report report{
      .totals = part_->totals,
      .all_workers = scheduler_.workers(),
      .digest = tally.digest,
      .seconds = seconds(nanoseconds(std::max(tally.last_task_ns, start_ns_) - start_ns_)),
      .startup_seconds =
          history.has_joined_late
              ? 0
              : seconds(nanoseconds(start_ns_ - clock_.ns(options_.launched_at))) - earlier,
      // Two ranks may be off in opposite directions.
      .clock_error_us = 2e6 * seconds(std::max(clock_.error, later.error + drift)),
      .worker_time = {.work = seconds(tally.work),
                      .overrun = seconds(tally.task_cpu - tally.work),
                      .preempted = seconds(tally.task_wall - tally.task_cpu),
                      .overhead = std::max(
                          0.0, seconds(after.worker_cpu - before_.worker_cpu - tally.task_cpu))},
      .progress_cores_mean = progress_cpu,
      .progress_cores_max = progress_cpu,
      .page_faults = after.page_faults - before_.page_faults,
      .peak_rss_mb = static_cast<double>(after.peak_rss_bytes) / (1 << 20),
      .max_sockets = sockets,
      .max_in_flight = tally.peak_in_flight,
      .checkpoints = history.checkpoints,
      .recoveries = history.recoveries,
      .resumed_tasks = history.resumed_tasks,
      .earlier_seconds = earlier};
  return {report, tally.record_waits, tally.callback_waits, tally.urgent_waits,
          after.disk_bytes - before_.disk_bytes};
}

}  // namespace landfall::replay
