#include "replay/run/report.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace landfall::replay {
namespace {

std::string_view limit_of(const Totals& totals) {
  const double bound = totals.lower_bound_seconds();
  if (bound == totals.critical_path_seconds) return "critical path";
  if (bound == totals.compute_seconds) return "compute";
  return bound == totals.link_out_seconds ? "outgoing link" : "incoming link";
}

std::string duration_text(double us) {
  if (us < 1e3) return fmt::format("{:.0f} us", us);
  return us < 1e6 ? fmt::format("{:.2f} ms", us / 1e3) : fmt::format("{:.3f} s", us / 1e6);
}

std::string seconds_text(double seconds) { return duration_text(seconds * 1e6); }

std::string size_text(std::uint64_t bytes) {
  const auto value = static_cast<double>(bytes);
  if (value < 1e6) return fmt::format("{:.1f} kB", value / 1e3);
  return value < 1e9 ? fmt::format("{:.1f} MB", value / 1e6)
                     : fmt::format("{:.2f} GB", value / 1e9);
}

double percent(double part, double whole) { return whole > 0 ? 100 * part / whole : 0; }

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

std::string records_text(const Report& report) {
  if (report.records == 0) return "none crossed ranks";
  std::string text = fmt::format(
      "p99 {} to the ready queue (p50 {}), {} to the callback", duration_text(report.record.p99_us),
      duration_text(report.record.p50_us), duration_text(report.record_callback.p99_us));
  if (report.clock_error_us > 0) text += ", clocks within " + duration_text(report.clock_error_us);
  return text;
}

std::string workers_text(const WorkerTime& time) {
  const double all = time.work + time.overrun + time.preempted + time.overhead + time.idle;
  return fmt::format(
      "{:.0f}% work, {:.0f}% idle, {:.1f}% pre-empted, {:.1f}% posting and scheduling, {:.1f}% "
      "overrun",
      percent(time.work, all), percent(time.idle, all), percent(time.preempted, all),
      percent(time.overhead, all), percent(time.overrun, all));
}

std::string checkpoints_text(const Report& report) {
  std::string text;
  if (report.checkpoints > 0)
    text += fmt::format("saved     {}\n", counted(report.checkpoints, "checkpoint"));
  if (report.recoveries > 0 || report.resumed_tasks > 0) {
    text +=
        fmt::format("resumed   {}, last with {} done\n",
                    report.recoveries > 0 ? counted(report.recoveries, "time") : "from the folder",
                    counted(report.resumed_tasks, "task"));
  }
  return text;
}

}  // namespace

WorkerTime& WorkerTime::operator+=(const WorkerTime& other) {
  work += other.work;
  overrun += other.overrun;
  preempted += other.preempted;
  overhead += other.overhead;
  idle += other.idle;
  return *this;
}

nlohmann::ordered_json to_json(const Totals& totals) {
  nlohmann::ordered_json json{{"tasks", totals.tasks},
                              {"edges", totals.edges},
                              {"crossing_edges", totals.crossing_edges},
                              {"transfers", totals.transfers},
                              {"bytes", totals.bytes},
                              {"ranks", totals.machine.ranks},
                              {"cores", totals.machine.cores},
                              {"link_bits_per_second", totals.machine.link_bits_per_second},
                              {"lower_bound_seconds", totals.lower_bound_seconds()},
                              {"limited_by", limit_of(totals)},
                              {"bound_seconds",
                               {{"critical_path", totals.critical_path_seconds},
                                {"compute", totals.compute_seconds},
                                {"link_out", totals.link_out_seconds},
                                {"link_in", totals.link_in_seconds}}},
                              {"ideal_links_seconds", nullptr}};
  if (totals.ideal_seconds > 0) json["ideal_links_seconds"] = totals.ideal_seconds;
  return json;
}

nlohmann::ordered_json to_json(const Report& report) {
  const WorkerTime& time = report.worker_time;
  nlohmann::ordered_json json = to_json(report.totals);
  json.update({{"digest", fmt::format("{:016x}", report.digest)},
               {"seconds", report.seconds},
               {"startup_seconds", report.startup_seconds},
               {"records", report.records},
               {"record_p50_us", report.record.p50_us},
               {"record_p99_us", report.record.p99_us},
               {"record_p999_us", report.record.p999_us},
               {"record_max_us", report.record.max_us},
               {"record_callback_p50_us", report.record_callback.p50_us},
               {"record_callback_p99_us", report.record_callback.p99_us},
               {"clock_error_us", report.clock_error_us},
               {"worker_seconds",
                {{"work", time.work},
                 {"overrun", time.overrun},
                 {"preempted", time.preempted},
                 {"overhead", time.overhead},
                 {"idle", time.idle}}},
               {"progress_cores_mean", report.progress_cores_mean},
               {"progress_cores_max", report.progress_cores_max},
               {"page_faults", report.page_faults},
               {"peak_rss_mb", report.peak_rss_mb},
               {"max_sockets", report.max_sockets},
               {"max_in_flight", report.max_in_flight},
               {"checkpoints", report.checkpoints},
               {"recoveries", report.recoveries},
               {"resumed_tasks", report.resumed_tasks}});
  if (report.urgent_record.max_us > 0) {
    json["urgent_record_p50_us"] = report.urgent_record.p50_us;
    json["urgent_record_p99_us"] = report.urgent_record.p99_us;
  }
  return json;
}

std::string summary(const Totals& totals) {
  const Machine& machine = totals.machine;
  std::string text = fmt::format(
      "graph     {}, {} of {} in all, {:.0f}% of edges between ranks\n"
      "machine   {} of {}, {}\n"
      "bound     {} ({})",
      counted(totals.tasks, "task"), counted(totals.transfers, "transfer"), size_text(totals.bytes),
      percent(static_cast<double>(totals.crossing_edges), static_cast<double>(totals.edges)),
      counted(machine.ranks, "rank"), counted(machine.cores, "core"),
      machine.link_bits_per_second == 0
          ? "unshaped links"
          : fmt::format("links of {:g} Gbit/s", machine.link_bits_per_second / 1e9),
      seconds_text(totals.lower_bound_seconds()), limit_of(totals));
  if (totals.ideal_seconds > 0) {
    text += fmt::format("; this scheduler over ideal links {}", seconds_text(totals.ideal_seconds));
  }
  return text + '\n';
}

std::string summary(const Report& report) {
  const double bound = report.totals.lower_bound_seconds();
  return summary(report.totals) +
         fmt::format(
             "time      {}{}, after a start-up of {}\n"
             "records   {}\n"
             "workers   {}\n"
             "per rank  at most {:.2f} cores for progress, {:.0f} MiB, {} and {} in flight\n"
             "{}digest    {:016x}\n",
             seconds_text(report.seconds),
             bound > 0 ? fmt::format(" = {:.2f} x the bound", report.seconds / bound) : "",
             seconds_text(report.startup_seconds), records_text(report),
             workers_text(report.worker_time), report.progress_cores_max, report.peak_rss_mb,
             counted(report.max_sockets, "socket"), counted(report.max_in_flight, "transfer"),
             checkpoints_text(report), report.digest);
}

}  // namespace landfall::replay
