#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/plan/part.hpp"
#include "replay/run/report.hpp"
#include "replay/run/trace.hpp"

namespace landfall::replay {

/// What a worker does at one moment. An idle one waits for whatever held up its next task.
enum Activity : std::uint8_t {
  in_task,
  awaits_own_task,    ///< That task descends from one that another of this rank's workers runs.
  awaits_other_rank,  ///< The block that it needs has not been made yet.
  awaits_record,      ///< That block is on its way, and is a record.
  awaits_tile,        ///< The same for any larger block.
  awaits_start,       ///< All inputs are here: callbacks, posts, admission and waking.
  has_finished,
  activity_count
};

/// Seconds, summed over workers.
using Activities = std::array<double, activity_count>;

/// Where the workers' time went between two moments on the job's clock.
Activities activities_of(const Part& part, std::span<const Span> spans, unsigned workers,
                         std::int64_t from_ns, std::int64_t until_ns);

/// The seconds from `start_ns` until the part had done each quarter of its tasks.
std::array<double, 4> quarters_of(const Part& part, std::span<const Span> spans,
                                  std::int64_t start_ns);

/// The value that this share of `values` do not exceed.
double quantile(std::vector<double> values, double share);

/// One rank's row of a breakdown.
struct RankTimes {
  Rank rank = 0;
  double joined = 0;  ///< Seconds from its launch until it had read its part and joined.
  double ready = 0;   ///< The same, until its memory was warm.
  std::array<double, 4> quarters{};
  Activities activities{};  ///< Until nine tenths of the ranks had finished.
  // Over the whole run:
  WorkerTime worker_time{};
  double progress_cpu = 0;
  std::uint64_t disk_bytes = 0;
};

/// The tables of docs/reference/graphs.md, in Markdown.
std::string breakdown_text(const Report& report, const Percentiles& tiles,
                           std::span<const RankTimes> ranks);

}  // namespace landfall::replay
