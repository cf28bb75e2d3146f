#include "replay/run/replay.hpp"

#include <algorithm>
#include <array>
#include <condition_variable>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <memory>
#include <mutex>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bootstrap/environment.hpp"
#include "cli/commands.hpp"
#include "cli/prepare.hpp"
#include "cli/replay_progress.hpp"
#include "cli/replay_report.hpp"
#include "landfall/hosts.hpp"
#include "launch/commands/local_job.hpp"
#include "launch/shaping/path_options.hpp"
#include "launch/shaping/star.hpp"
#include "launch/shaping/time_slice.hpp"
#include "replay/messaging/landfall_messenger.hpp"
#include "replay/plan/part_file.hpp"
#include "replay/resume/resume.hpp"
#include "replay/run/trace.hpp"
#include "replay/run/workers.hpp"

namespace landfall::cli {
namespace {

namespace fs = std::filesystem;

/// A stray number in the rank column should not start tens of thousands of processes.
constexpr Rank most_local_ranks_unasked = 2048;
/// Pre-emption above this share of task time points to other programs, not to messaging.
constexpr double preemption_worth_a_note = 0.3;
/// A loss takes up to 8 s to notice, and a failed rank must be gone within 10.
constexpr std::chrono::seconds longest_close{1};
/// For local ranks that take checkpoints. It is what `landfall run --restart` allows.
constexpr unsigned local_restarts = 10;

struct ReplayArguments : GraphArguments {
  fs::path trace;
  fs::path breakdown;
  std::string worker_class = "normal";
  std::optional<bool> pin;
  std::optional<unsigned> reserved_cores;
  std::string queue = "plain";
  bool short_slice = true;
  launch::Paths paths;
  std::optional<double> checkpoint_seconds;
  std::string checkpoint_dir;
  std::optional<double> folder_seconds;
  /// Set for the ranks that `replay` starts: where they leave their progress and their report.
  fs::path outbox;

  [[nodiscard]] bool is_prepared() const { return fs::is_directory(path); }
  [[nodiscard]] bool uses_checkpoints(bool job_recovers) const {
    return !checkpoint_dir.empty() || (checkpoint_seconds ? *checkpoint_seconds > 0 : job_recovers);
  }
};

/// "run.json" gives "run.3.json".
fs::path trace_of_rank(fs::path trace, Rank rank) {
  return trace.replace_extension(fmt::format("{}{}", rank, trace.extension().string()));
}

void require_writable(const fs::path& path) {
  if (std::ofstream(path, std::ios::app)) return;
  throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

/// Priorities and parts depend on the ranks and the link, so those must be as prepared.
replay::Part read_prepared(const ReplayArguments& arguments, Rank rank) {
  replay::Part part = replay::read_part(arguments.path, rank);
  const replay::Machine& prepared = part.totals.machine;
  if (arguments.ranks != 0 && arguments.ranks != prepared.ranks) {
    throw std::invalid_argument(fmt::format("{} was prepared for {} ranks, not {}", arguments.path,
                                            prepared.ranks, arguments.ranks));
  }
  if (!arguments.link.empty() &&
      static_cast<double>(arguments.link_bits_per_second()) != prepared.link_bits_per_second) {
    throw std::invalid_argument(
        fmt::format("{} was not prepared with --link {}", arguments.path, arguments.link));
  }
  return part;
}

/// Gives any of the graph's parts. A graph that is not prepared is read once, and kept meanwhile.
class PartReader {
 public:
  PartReader(ReplayArguments arguments, Rank ranks_on_host)
      : arguments_(std::move(arguments)), ranks_on_host_(ranks_on_host) {
    if (!arguments_.is_prepared()) preparation_.emplace(arguments_, ranks_on_host);
  }
  PartReader(const PartReader&) = delete;

  void simulate() {
    if (preparation_) preparation_->simulate();
  }

  [[nodiscard]] replay::Part part(Rank rank) const {
    if (preparation_) return preparation_->part(rank);
    replay::Part part = read_prepared(arguments_, rank);
    // The parts in the outbox were made for the star already.
    if (arguments_.on_star && arguments_.path != arguments_.outbox)
      part.totals.allow_for_burst(launch::Star::burst_bytes);
    part.totals.set_cores(arguments_.cores_among(ranks_on_host_));
    return part;
  }

 private:
  ReplayArguments arguments_;
  Rank ranks_on_host_;
  std::optional<Preparation> preparation_;
};

bool may_grow(const Options& job) { return bootstrap::count_founders(job.size) < job.size; }

/// In a job that may grow, the higher ranks may have none, and then only help with the others.
replay::Part load_own_part(const ReplayArguments& arguments, const Options& job,
                           Rank ranks_on_host) {
  PartReader reader(arguments, ranks_on_host);
  if (job.rank == 0) reader.simulate();
  if (!may_grow(job) || job.rank == 0) return reader.part(job.rank);
  const replay::Part first = reader.part(0);
  if (job.rank < first.totals.machine.ranks) return reader.part(job.rank);
  return {.totals = first.totals, .rank = job.rank, .knows_relays = first.knows_relays};
}

/// How many ranks share this host's cores and memory, as far as the launcher tells.
Rank ranks_on_this_host(const Options& job) {
  if (job.interface == "lo" || job.interface == launch::Star::interface) return job.size;
  if (!job.hosts_file.empty() || !job.host_list.empty()) {
    std::vector<HostSlot> slots = job.hosts_file.empty()
                                      ? parse_hosts(job.host_list, "the host list")
                                      : read_hosts_file(job.hosts_file);
    // `join` refuses a list that is too short. A rank that fills a vacancy is not in it.
    slots.resize(bootstrap::count_founders(job.size));
    return std::ranges::count(slots, slots.at(job.rank % slots.size()).host, &HostSlot::host);
  }
  for (const char* name :
       {"OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS", "SLURM_STEP_TASKS_PER_NODE"}) {
    if (const char* value = std::getenv(name))
      return std::max(std::strtoul(value, nullptr, 10), 1UL);
  }
  return 1;
}

bool is_set(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr && *value != '\0';
}

/// How a rank's cores are divided.
struct Threads {
  unsigned workers;
  unsigned reserved_cores;
};

Threads threads_for(const ReplayArguments& arguments, const Options& job, Rank ranks_on_host) {
  const unsigned share = arguments.workers_among(ranks_on_host);
  const unsigned own = arguments.starts_ranks ? arguments.cores : os::allowed_cores().size();
  const unsigned reserved = arguments.reserved_cores.value_or(job.reserved_cores);
  if (reserved > 0 && own == 0) {
    throw std::invalid_argument("ranks that share their cores can reserve none: give --cores");
  }
  if (arguments.workers != 0 || reserved >= own) return {share, reserved};  // `join` refuses that.
  return {std::min(share, own - reserved), reserved};
}

std::string note(const ReplayArguments& arguments, const replay::Report& report) {
  const replay::WorkerTime& time = report.worker_time;
  if (time.preempted <= preemption_worth_a_note * (time.work + time.overrun + time.preempted))
    return {};
  return fmt::format("note      workers shared their cores, which the bound does not allow for{}\n",
                     arguments.worker_class == "normal" ? "" : "; try --worker-class normal");
}

void publish(const ReplayArguments& arguments, const Options& job, const replay::Report& report) {
  const std::string text =
      arguments.json ? to_json(report).dump() + '\n' : summary(report) + note(arguments, report);
  if (!arguments.outbox.empty()) return hand_over_report(arguments.outbox, text);
  print_report(text);
  if (!arguments.checkpoint_dir.empty()) secure_report(text, arguments.checkpoint_dir, job);
}

/// Ends the process with `cause`, unless the thread is stopped first. Closing waits for every peer,
/// and one that has stopped answering would hold it for a second `peer_timeout`.
std::jthread exit_soon(const std::string& cause) {
  return std::jthread([cause](const std::stop_token& closed) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, closed, longest_close, [] { return false; });
    if (closed.stop_requested()) return;
    std::cerr << "landfall: " + cause + '\n';
    std::_Exit(EXIT_FAILURE);
  });
}

replay::ResumeOptions resume_options(const ReplayArguments& arguments, const Options& job,
                                     Rank ranks_on_host) {
  const auto open_parts = [=] {
    return std::bind_front(&PartReader::part,
                           std::make_shared<const PartReader>(arguments, ranks_on_host));
  };
  replay::ResumeOptions options{
      .folder = arguments.checkpoint_dir,
      .folder_interval = std::chrono::ceil<std::chrono::milliseconds>(
          std::chrono::duration<double>(arguments.folder_seconds.value_or(0))),
      .time_for_keeper = job.join_timeout,
      .open_parts = open_parts,
      .on_news = [](const std::string& line) { std::cerr << "replay: " + line + '\n'; }};
  if (const auto seconds = arguments.checkpoint_seconds)
    options.interval = *seconds > 0 ? std::chrono::duration<double>(*seconds) : replay::never;
  return options;
}

void run_part(ReplayArguments arguments, Options job) {
  std::jthread deadline;
  replay::ReplayOptions options;
  options.on_failure = [&](const std::string& cause) { deadline = exit_soon(cause); };
  options.on_report = [&](const replay::Report& report) { publish(arguments, job, report); };
  const Rank ranks_on_host = ranks_on_this_host(job);
  options.window = arguments.window_among(ranks_on_host);
  const Threads threads = threads_for(arguments, job, ranks_on_host);
  job.reserved_cores = threads.reserved_cores;
  replay::Scheduler scheduler(
      replay::worker_options(threads.workers, replay::worker_class_named(arguments.worker_class),
                             arguments.pin, threads.reserved_cores));
  // A spare learns its rank by joining. All others read first, so that a bad file starts no job.
  std::optional<replay::LandfallMessenger> joined;
  try {
    if (job.spare) job.rank = joined.emplace(scheduler, job).rank();
  } catch (const Exception& error) {
    if (error.code() == ErrorCode::closed) return;  // The job has not needed it.
    throw;
  }
  // The others are waiting for a replacement, and the simulation only adds a figure to the report.
  if (job.spare || job.restarted) arguments.simulate = false;

  if (!arguments.trace.empty()) {
    options.trace_path = trace_of_rank(arguments.trace, job.rank);
    require_writable(options.trace_path);
  }
  options.breakdown_path = arguments.breakdown;
  if (job.rank == 0 && !arguments.breakdown.empty()) require_writable(arguments.breakdown);
  replay::Part part = load_own_part(arguments, job, ranks_on_host);

  if (!arguments.outbox.empty()) {
    options.on_progress =
        std::bind_front(&ProgressWriter::write,
                        std::make_shared<ProgressWriter>(arguments.outbox / "progress", job.rank));
  } else if (job.rank == 0) {
    options.on_progress =
        std::bind_front(&ProgressLine::show, std::make_shared<ProgressLine>(part.tasks.size()));
  }
  if (!joined) joined.emplace(scheduler, job);
  replay::LandfallMessenger& messenger = *joined;
  if (arguments.queue == "cooperating") {
    scheduler.cooperate([&] { return messenger.make_idle_wait(); });
  }
  if (arguments.uses_checkpoints(job.recovers) || may_grow(job)) {
    run_with_checkpoints(std::move(part), messenger, scheduler, options,
                         resume_options(arguments, job, ranks_on_host));
  } else {
    run_part(part, messenger, scheduler, options);
  }
}

void run_as_rank(ReplayArguments arguments, const Options& job) {
  // With checkpoints, a rank can run several parts.
  const bool may_have_more_parts = arguments.uses_checkpoints(job.recovers);
  if (!may_grow(job)) {
    if (arguments.ranks == 0 && arguments.is_prepared() && may_have_more_parts)
      arguments.ranks = std::max(job.size, read_prepared(arguments, job.rank).totals.machine.ranks);
    if (arguments.ranks == 0) arguments.ranks = job.size;
    if (arguments.ranks < job.size || (arguments.ranks > job.size && !may_have_more_parts)) {
      throw std::invalid_argument(
          fmt::format("--ranks is {}, but this job has {} ranks", arguments.ranks, job.size));
    }
  }
  if (arguments.paths != launch::Paths{}) {
    throw std::invalid_argument("a rank cannot shape its job's paths: give that to `landfall run`");
  }
  if (!arguments.short_slice) launch::ignore_slice_requests();
  arguments.planners = replay::Plan::Planners::each_host;
  arguments.on_star = job.interface == launch::Star::interface;
  run_part(std::move(arguments), job);
}

launch::Command rank_command(const ReplayArguments& arguments, Rank ranks, Threads threads,
                             const fs::path& outbox) {
  launch::Command command{launch::this_program(), "replay",
                          arguments.is_prepared() ? fs::absolute(arguments.path) : outbox};
  const auto add = [&](std::string_view option, const auto& value) {
    command.push_back(fmt::format("--{}={}", option, value));
  };
  add("outbox", outbox.string());
  add("workers", threads.workers);
  add("reserved-cores", threads.reserved_cores);
  add("cores", arguments.cores_among(ranks));
  add("memory", arguments.window_among(ranks).memory_bytes);
  add("json", arguments.json);
  add("worker-class", arguments.worker_class);
  add("short-slice", arguments.short_slice);
  add("queue", arguments.queue);
  if (arguments.checkpoint_seconds) add("checkpoint-every", *arguments.checkpoint_seconds);
  if (!arguments.checkpoint_dir.empty()) add("checkpoint-dir", arguments.checkpoint_dir);
  if (arguments.folder_seconds) add("folder-every", *arguments.folder_seconds);
  if (arguments.pin) add("pin", *arguments.pin);
  if (!arguments.trace.empty()) add("trace", (outbox / "trace").string());
  if (!arguments.breakdown.empty()) add("breakdown", fs::absolute(arguments.breakdown).string());
  return command;
}

void run_local_ranks(const ReplayArguments& arguments, const Options& settings) {
  std::optional<Preparation> preparation;
  if (!arguments.is_prepared()) preparation.emplace(arguments, std::nullopt).simulate();
  const replay::Totals totals =
      preparation ? preparation->totals() : read_prepared(arguments, 0).totals;
  const Rank ranks = totals.machine.ranks;
  if (arguments.ranks == 0 && ranks > most_local_ranks_unasked) {
    throw std::invalid_argument(
        fmt::format("{} needs {} processes: confirm that, or choose fewer, with --ranks",
                    arguments.path, ranks));
  }
  if (!arguments.trace.empty()) require_writable(arguments.trace);
  const Threads threads = threads_for(arguments, settings, ranks);

  launch::LocalJob job(
      {.ranks = ranks,
       .output = launch::Output::labelled_to_errors,
       .link_bits_per_second = static_cast<std::uint64_t>(totals.machine.link_bits_per_second),
       .paths = arguments.paths,
       .cores_per_rank = arguments.cores});
  const fs::path outbox = job.scratch() / "replay";
  fs::create_directory(outbox);
  if (preparation) preparation->write(outbox);
  preparation.reset();
  std::optional<ProgressReader> progress(std::in_place, outbox / "progress", totals.tasks);
  ReportPrinter printer(outbox, [&] { progress.reset(); });
  const int exit_code =
      job.run(rank_command(arguments, ranks, threads, outbox),
              {.restarts = arguments.uses_checkpoints(false) ? local_restarts : 0});
  const bool has_printed = printer.finish();
  exit_with(exit_code);
  if (!has_printed) throw std::runtime_error("the ranks have left no report");

  if (!arguments.trace.empty()) {
    std::vector<fs::path> traces;
    for (Rank rank = 0; rank < ranks; ++rank)
      traces.push_back(trace_of_rank(outbox / "trace", rank));
    replay::merge_traces(traces, arguments.trace);
  }
}

/// A shell from `srun --pty` is a job of one too, so there `--ranks` still starts local ranks.
bool is_a_rank(const ReplayArguments& arguments, const Options& job) {
  if (job.size > 1 || is_set("LANDFALL_RANK")) return true;
  constexpr std::array launched{"SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_RANK", "PMI_RANK",
                                "PMIX_RANK"};
  return arguments.ranks == 0 && std::ranges::any_of(launched, is_set);
}

}  // namespace

void add_replay_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App& command = *app.add_subcommand(
      "replay", "Run a task graph on local ranks or, as one rank of a job, that rank's part");
  command
      .add_option("file", arguments->path, "The graph, - for standard input, or a prepared folder")
      ->required();
  arguments->add_to(command);
  command.add_option("--trace", arguments->trace, "Write tasks and transfers here, for Perfetto");
  command.add_option("--breakdown", arguments->breakdown, "Write here where the time went");
  command.add_option("--worker-class", arguments->worker_class, "Scheduling class of the workers")
      ->check(CLI::IsMember({"background", "normal"}))
      ->capture_default_str();
  command.add_flag_callback(
      "--normal-priority", [arguments] { arguments->worker_class = "normal"; },
      "The same as --worker-class normal");
  command.add_option("--queue", arguments->queue, "Whether idle workers sleep on the sockets")
      ->check(CLI::IsMember({"plain", "cooperating"}));
  command.add_option("--pin", arguments->pin, "Pin each worker to a core (yes or no)");
  command
      .add_option("--checkpoint-every", arguments->checkpoint_seconds,
                  "Seconds between checkpoints, or 0 for none (default: 60 if the job can recover)")
      ->check(CLI::Range(0.0, 1e9).description(""));
  command.add_option("--checkpoint-dir", arguments->checkpoint_dir,
                     "Keep checkpoints in this shared folder, and resume from it");
  command
      .add_option(
          "--folder-every", arguments->folder_seconds,
          "Keep checkpoints in memory too, and write one to the folder every so many seconds")
      ->check(CLI::Range(0.001, 1e9).description(""))
      ->needs("--checkpoint-dir");
  command.add_option("--reserved-cores", arguments->reserved_cores,
                     "Cores of each rank that only its progress threads use");
  launch::add_short_slice_option(command, arguments->short_slice);
  launch::add_path_options(command, arguments->paths);
  command.add_option("--outbox", arguments->outbox)->group("");

  command.callback([arguments] {
    const Options job = bootstrap::options_for_a_tool();
    if (is_a_rank(*arguments, job)) {
      run_as_rank(*arguments, job);
    } else {
      arguments->starts_ranks = true;
      arguments->on_star = !arguments->link.empty();
      run_local_ranks(*arguments, job);
    }
  });
}

}  // namespace landfall::cli
