#pragma once

#include <cstdint>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "replay/plan/part.hpp"

namespace landfall::replay {

struct Percentiles {
  double p50_us = 0;
  double p99_us = 0;
  double p999_us = 0;
  double max_us = 0;
};

/// Where the workers' time went, in seconds summed over the workers of all ranks.
struct WorkerTime {
  double work = 0;       ///< The tasks' `work_us`.
  double overrun = 0;    ///< Filling and checking that took longer than `work_us`.
  double preempted = 0;  ///< Inside a task while another thread had the core.
  double overhead = 0;   ///< CPU between tasks: scheduling, posting and callbacks.
  double idle = 0;

  WorkerTime& operator+=(const WorkerTime& other);
};

/// The outcome of a run, over all ranks.
struct Report {
  Totals totals{};
  std::uint64_t all_workers = 0;
  std::uint64_t digest = 0;
  double seconds = 0;             ///< From all ranks ready to the last task done.
  double startup_seconds = 0;     ///< The longest that a rank took to join and get ready.
  std::uint64_t records = 0;      ///< Transfers of at most 4 KiB.
  Percentiles record{};           ///< From the end of a task to the consumer's ready queue.
  Percentiles record_callback{};  ///< From the end of a task to the start of the callback.
  Percentiles urgent_record{};    ///< As `record`, for those that a benchmark has made urgent.
  double clock_error_us = 0;      ///< How far a wait between two hosts may be off.
  WorkerTime worker_time{};
  /// CPU of the threads that the messaging system started, over the run, in cores.
  double progress_cores_mean = 0;
  double progress_cores_max = 0;
  std::uint64_t page_faults = 0;
  // The largest of any rank.
  double peak_rss_mb = 0;
  std::uint32_t max_sockets = 0;
  std::uint32_t max_in_flight = 0;  ///< Sends and receives posted and not complete.
  std::uint64_t checkpoints = 0;
  std::uint64_t recoveries = 0;
  /// The tasks that the last recovery, or a start from a folder, did not have to run again.
  std::uint64_t resumed_tasks = 0;
  /// The part of `seconds` before the last recovery. The figures of records, workers and progress
  /// threads leave it out.
  double earlier_seconds = 0;
};

nlohmann::ordered_json to_json(const Totals& totals);
nlohmann::ordered_json to_json(const Report& report);
/// A few lines for a person.
std::string summary(const Totals& totals);
std::string summary(const Report& report);

}  // namespace landfall::replay
