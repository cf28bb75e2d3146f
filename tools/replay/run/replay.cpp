#include "replay/run/replay.hpp"

#include <algorithm>
#include <memory>
#include <optional>

#include <fmt/format.h>

#include "replay/messaging/team.hpp"
#include "replay/run/runner.hpp"
#include "replay/run/usage.hpp"

namespace landfall::replay {
namespace {

using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds attention_period{100};

double seconds(nanoseconds time) { return std::chrono::duration<double>(time).count(); }

/// The figures of one rank, or of several merged. Percentiles and means wait for the last merge.
struct Figures {
  Report report;
  Waits record_waits;
  Waits callback_waits;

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
    record_waits.merge(other.record_waits);
    callback_waits.merge(other.callback_waits);
  }

  [[nodiscard]] Report finish() const {
    Report whole = report;
    whole.records = record_waits.count();
    whole.record = record_waits.percentiles();
    whole.record_callback = callback_waits.percentiles();
    // Until here, these two held CPU seconds.
    const double span = std::max(whole.seconds, 1e-9);
    whole.progress_cores_mean /= span * whole.totals.machine.ranks;
    whole.progress_cores_max /= span;
    WorkerTime& time = whole.worker_time;
    time.idle = std::max(0.0, whole.seconds * static_cast<double>(whole.all_workers) - time.work -
                                  time.overrun - time.preempted - time.overhead);
    return whole;
  }
};

/// The steps of a run on one rank, in the order of `run`.
class Replay {
 public:
  Replay(const Part& part, Messenger& messenger, Scheduler& scheduler, const ReplayOptions& options)
      : part_(part),
        messenger_(messenger),
        scheduler_(scheduler),
        options_(options),
        team_(messenger) {}

  Report run() {
    messenger_.on_failure([failure = failure_](const Error& error) { failure->raise(error); });
    agree_on_graph();
    runner_.emplace(part_, options_.window, messenger_, scheduler_, *failure_);
    if (!options_.trace_path.empty()) runner_->record_spans();
    team_.barrier();  // Clocks are compared while no rank is busy warming its memory.
    clock_ = team_.synchronize_clocks();
    runner_->post_receives(clock_);

    team_.reduce(std::byte{}, [](std::byte&, std::byte) {});
    before_ = Usage::now(scheduler_);
    start_ns_ = team_.broadcast(clock_.ns(Clock::now()));
    runner_->start();
    wait_for_tasks();
    team_.barrier();

    const Figures all = team_.reduce(measure(), std::mem_fn(&Figures::merge));
    if (part_.rank == 0 && options_.on_report) options_.on_report(all.finish());
    const Report report = team_.broadcast(all.finish());
    scheduler_.wait_until_idle();
    if (!options_.trace_path.empty()) {
      write_trace(options_.trace_path, part_, runner_->spans(), start_ns_);
    }
    return report;
  }

  /// Stops the tasks and the transfers, so that the runner can go. Returns the first failure.
  Exception give_up(const Error& error) {
    failure_->raise(error);
    Exception first = failure_->exception();
    if (options_.on_failure) options_.on_failure(first.what());
    messenger_.abort(first.what());
    scheduler_.wait_until_idle();
    return first;
  }

 private:
  void agree_on_graph() {
    const Totals& mine = part_.totals;
    if (part_.rank != messenger_.rank() || mine.machine.ranks != messenger_.size()) {
      throw std::invalid_argument(fmt::format("rank {} of {} was given the part of rank {} of {}",
                                              messenger_.rank(), messenger_.size(), part_.rank,
                                              mine.machine.ranks));
    }
    if (team_.broadcast(mine.fingerprint) != mine.fingerprint) {
      throw std::invalid_argument(fmt::format("ranks 0 and {} have different graphs", part_.rank));
    }
    if (team_.broadcast(part_.knows_relays) != part_.knows_relays) {
      throw std::invalid_argument(
          fmt::format("ranks 0 and {} have parts from different versions of Landfall: run "
                      "`landfall prepare` again",
                      part_.rank));
    }
    const double link = mine.machine.link_bits_per_second;
    if (const double first = team_.broadcast(link); first != link) {
      throw std::invalid_argument(
          fmt::format("ranks 0 and {} have parts for different links, of {:.0f} and {:.0f} bit/s: "
                      "give all the same --link",
                      part_.rank, first, link));
    }
  }

  void wait_for_tasks() {
    Clock::time_point next_progress{};
    for (bool finished = runner_->finished();; finished = runner_->finished()) {
      if (failure_->raised()) throw failure_->exception();
      if (options_.on_progress && (finished || Clock::now() >= next_progress)) {
        options_.on_progress(runner_->tasks_done());
        next_progress = Clock::now() + attention_period / 2;
      }
      if (finished) return;
      scheduler_.wait_for_alert(attention_period);
    }
  }

  Figures measure() {
    const Usage after = Usage::now(scheduler_);
    const std::uint32_t sockets = std::max(messenger_.peak_sockets(), open_sockets());
    const JobClock later = team_.synchronize_clocks();
    const nanoseconds drift = std::chrono::abs(later.offset - clock_.offset);
    const Tally tally = runner_->tally();
    const double progress_cpu = seconds(after.progress_cpu - before_.progress_cpu);
    const Report report{
        .totals = part_.totals,
        .all_workers = scheduler_.workers(),
        .digest = tally.digest,
        .seconds = seconds(nanoseconds(std::max(tally.last_task_ns, start_ns_) - start_ns_)),
        .startup_seconds = seconds(nanoseconds(start_ns_ - clock_.ns(options_.launched_at))),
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
        .max_in_flight = tally.peak_in_flight};
    return {report, tally.record_waits, tally.callback_waits};
  }

  const Part& part_;
  Messenger& messenger_;
  Scheduler& scheduler_;
  const ReplayOptions& options_;
  Team team_;
  /// Shared with the messenger's handler, which outlives the run.
  std::shared_ptr<Failure> failure_ = std::make_shared<Failure>();
  std::optional<Runner> runner_;
  JobClock clock_;
  Usage before_;
  std::int64_t start_ns_ = 0;
};

}  // namespace

Window default_window(unsigned workers, Rank ranks_on_host) {
  constexpr std::uint64_t gib = 1 << 30;
  // Room for each worker to turn one 256 MiB tile into another.
  const std::uint64_t wanted = std::clamp(workers * gib / 2, gib, 4 * gib);
  return {.memory_bytes = std::min(wanted, usable_memory_bytes() / 4 / ranks_on_host)};
}

Report run_part(const Part& part, Messenger& messenger, Scheduler& scheduler,
                const ReplayOptions& options) {
  const auto replay = std::make_unique<Replay>(part, messenger, scheduler, options);
  try {
    return replay->run();
  } catch (const Exception& error) {
    throw replay->give_up({error.code(), error.what()});
  } catch (const std::exception& error) {
    throw replay->give_up({ErrorCode::invalid_argument, error.what()});
  }
}

}  // namespace landfall::replay
