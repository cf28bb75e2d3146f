#include "replay/run/breakdown.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <optional>
#include <string_view>
#include <utility>

#include <fmt/format.h>

namespace landfall::replay {
namespace {

constexpr std::array<std::string_view, activity_count> activity_names{"Computing",
                                                                      "Waiting for an own task",
                                                                      "Waiting for another rank",
                                                                      "Waiting for a record",
                                                                      "Waiting for a tile",
                                                                      "Starting a task",
                                                                      "Finished"};

/// Adds up stretches of time, as far as they lie in a window.
class Stopwatch {
 public:
  Stopwatch(std::int64_t from_ns, std::int64_t until_ns) : from_(from_ns), until_(until_ns) {}

  void add(Activity activity, std::int64_t begin_ns, std::int64_t end_ns) {
    const std::int64_t ns = std::min(end_ns, until_) - std::max(begin_ns, from_);
    if (ns > 0) seconds_[activity] += static_cast<double>(ns) / 1e9;
  }
  [[nodiscard]] const Activities& seconds() const { return seconds_; }

 private:
  std::int64_t from_;
  std::int64_t until_;
  Activities seconds_{};
};

/// Walks back from the start of `task` along the inputs that came last, until `idle_since`.
void explain_wait(const Part& part, std::span<const Span> spans, BlockIndex task,
                  std::int64_t idle_since, Stopwatch& watch) {
  std::int64_t now = spans[task].begin_ns;
  const auto go_back = [&](Activity activity, std::int64_t to) {
    to = std::clamp(to, std::min(idle_since, now), now);
    watch.add(activity, to, now);
    now = to;
  };
  while (now > idle_since) {
    const std::span<const BlockIndex> inputs = part.inputs_of(task);
    if (inputs.empty()) return go_back(awaits_start, idle_since);
    task = std::ranges::max(inputs, {}, [&](BlockIndex input) { return spans[input].end_ns; });
    go_back(awaits_start, spans[task].end_ns);
    if (part.is_incoming(task)) {
      go_back(part.blocks[task].bytes > max_record_bytes ? awaits_tile : awaits_record,
              spans[task].begin_ns);
      return go_back(awaits_other_rank, idle_since);
    }
    go_back(awaits_own_task, spans[task].begin_ns);
  }
}

std::string shares_text(const Activities& seconds) {
  const double all = std::max(std::reduce(seconds.begin(), seconds.end()), 1e-9);
  std::string text;
  for (const double each : seconds) text += fmt::format(" {:.1f}% |", 100 * each / all);
  return text;
}

std::string header(std::string columns) {
  for (const std::string_view name : activity_names) columns += fmt::format(" {} |", name);
  std::string rule = "|";
  for (auto count = std::ranges::count(columns, '|'); count > 1; --count) rule += "---|";
  return columns + '\n' + rule + '\n';
}

std::string phases_text(std::span<const RankTimes> ranks) {
  std::string text =
      "| Seconds until | Half of the ranks | 90% | The last | Tail |\n|---|---|---|---|---|\n";
  const auto add = [&](std::string_view name, const auto& seconds_of) {
    std::vector<double> all;
    for (const RankTimes& rank : ranks) all.push_back(seconds_of(rank));
    text +=
        fmt::format("| {} | {:.3f} | {:.3f} | {:.3f} | {:.3f} |\n", name, quantile(all, 0.5),
                    quantile(all, 0.9), quantile(all, 1), quantile(all, 1) - quantile(all, 0.9));
  };
  add("Read and joined, from the launch", std::mem_fn(&RankTimes::joined));
  add("Ready, from the launch", std::mem_fn(&RankTimes::ready));
  for (std::size_t quarter = 0; quarter < 4; ++quarter) {
    add(fmt::format("{}% of the tasks, from the start", 25 * (quarter + 1)),
        [&](const RankTimes& rank) { return rank.quarters.at(quarter); });
  }
  return text;
}

std::string ranks_text(std::span<const RankTimes> ranks) {
  std::vector<RankTimes> last_first(ranks.begin(), ranks.end());
  std::ranges::sort(last_first, std::greater(), [](auto& rank) { return rank.quarters.back(); });
  std::string text =
      header("| Rank | Done at, s | Work, s | Overrun | Pre-empted | Progress threads |");
  for (const RankTimes& rank : last_first) {
    const WorkerTime& time = rank.worker_time;
    text += fmt::format("| {} | {:.3f} | {:.3f} | {:.3f} | {:.3f} | {:.3f} |{}\n", rank.rank,
                        rank.quarters.back(), time.work, time.overrun, time.preempted,
                        rank.progress_cpu, shares_text(rank.activities));
  }
  return text;
}

}  // namespace

Activities activities_of(const Part& part, std::span<const Span> spans, unsigned workers,
                         std::int64_t from_ns, std::int64_t until_ns) {
  std::vector<BlockIndex> tasks(part.tasks.size());
  std::iota(tasks.begin(), tasks.end(), 0);
  std::erase_if(tasks, [&](BlockIndex task) { return spans[task].end_ns == 0; });
  std::ranges::sort(tasks, {}, [&](BlockIndex task) { return spans[task].begin_ns; });

  Stopwatch watch(from_ns, until_ns);
  std::vector<std::int64_t> idle_since(workers, from_ns);
  std::optional<BlockIndex> last;
  for (const BlockIndex task : tasks) {
    const Span& span = spans[task];
    explain_wait(part, spans, task, std::exchange(idle_since[span.worker], span.end_ns), watch);
    watch.add(in_task, span.begin_ns, span.end_ns);
    if (!last || span.end_ns > spans[*last].end_ns) last = task;
  }
  // A worker that gets no further task waits for whatever the rank's last task does.
  for (const std::int64_t since : idle_since) {
    if (last) {
      explain_wait(part, spans, *last, since, watch);
      watch.add(awaits_own_task, std::max(since, spans[*last].begin_ns), spans[*last].end_ns);
    }
    watch.add(has_finished, last ? spans[*last].end_ns : from_ns, until_ns);
  }
  return watch.seconds();
}

std::array<double, 4> quarters_of(const Part& part, std::span<const Span> spans,
                                  std::int64_t start_ns) {
  std::vector<double> ends;
  for (const Span& span : spans.first(part.tasks.size()))
    ends.push_back(static_cast<double>(std::max(span.end_ns, start_ns) - start_ns) / 1e9);
  return {quantile(ends, 0.25), quantile(ends, 0.5), quantile(ends, 0.75), quantile(ends, 1)};
}

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto count = static_cast<long>(std::ceil(share * static_cast<double>(values.size())));
  const auto place = values.begin() + std::max(count, 1L) - 1;
  std::ranges::nth_element(values, place);
  return *place;
}

std::string breakdown_text(const Report& report, const Percentiles& tiles,
                           std::span<const RankTimes> ranks) {
  Activities activities{};
  double progress_cpu = 0;
  std::uint64_t disk_bytes = 0;
  for (const RankTimes& rank : ranks) {
    std::ranges::transform(activities, rank.activities, activities.begin(), std::plus());
    progress_cpu += rank.progress_cpu;
    disk_bytes += rank.disk_bytes;
  }
  return fmt::format(
      "```\n{}```\n\n{}\n"
      "| One transfer, ms | Typical | Slowest 1% | Slowest |\n|---|---|---|---|\n"
      "| Record | {:.3f} | {:.3f} | {:.3f} |\n| Tile | {:.3f} | {:.3f} | {:.3f} |\n\n"
      "{}| Until 90% of the ranks were done |{}\n\n"
      "Over the whole run, the progress threads used {:.3f} s of CPU, and the disks moved {} "
      "bytes.\n\n{}",
      summary(report), phases_text(ranks), report.record.p50_us / 1e3, report.record.p99_us / 1e3,
      report.record.max_us / 1e3, tiles.p50_us / 1e3, tiles.p99_us / 1e3, tiles.max_us / 1e3,
      header("| The workers' time |"), shares_text(activities), progress_cpu, disk_bytes,
      ranks_text(ranks));
}

}  // namespace landfall::replay
