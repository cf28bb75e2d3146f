#include "launch/commands/local_job.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "bootstrap/environment.hpp"
#include "launch/agent/rank_set.hpp"
#include "launch/output/gate_line.hpp"
#include "launch/process/cores.hpp"
#include "launch/process/job_id.hpp"
#include "launch/shaping/star.hpp"
#include "launch/supervisor/supervisor.hpp"
#include "os/affinity.hpp"

namespace landfall::launch {
namespace {

/// A service manager signals all of a job's processes, and the ranks may then want to save.
constexpr const char* outlive_warnings = R"(trap '' HUP INT QUIT TERM USR1 USR2; exec "$@")";

std::vector<Cores> cores_for(const JobSpec& spec) {
  if (spec.cores_per_rank == 0) return {};
  return deal_cores(os::allowed_cores(), spec.ranks, spec.cores_per_rank);
}

std::unique_ptr<Star> star_for(const JobSpec& spec, const Guardian& guardian) {
  if (!spec.own_networks && spec.link_bits_per_second == 0 && spec.paths == Paths{}) return nullptr;
  return std::make_unique<Star>(spec.ranks, spec.link_bits_per_second, spec.paths, guardian);
}

}  // namespace

struct LocalJob::State {
  explicit State(JobSpec job_spec) : spec(std::move(job_spec)) {}

  [[nodiscard]] Star& links() const {
    if (!star) throw std::logic_error("links can be cut only when ranks have their own networks");
    return *star;
  }

  JobSpec spec;
  std::vector<Cores> cores = cores_for(spec);
  std::string id = choose_job_id();
  // Ranks drop the blanks around a variable, such as a script's carriage return.
  Guardian guardian{bootstrap::trim(spec.job_dir.native()), Guardian::Job::local};
  std::unique_ptr<Star> star = star_for(spec, guardian);
  std::optional<GateServer> gate_server;
  std::optional<LaunchLog> log;
  RankSet ranks{spec.ranks, spec.output, guardian};
};

LocalJob::LocalJob(JobSpec spec) : state_(std::make_unique<State>(std::move(spec))) {
  if (state_->spec.command.empty()) return;
  for (Rank rank = 0; rank < size(); ++rank) start(rank, state_->spec.command);
}

LocalJob::~LocalJob() = default;

Rank LocalJob::size() const { return state_->ranks.size(); }

const std::filesystem::path& LocalJob::job_dir() const { return state_->guardian.job_dir(); }

int LocalJob::registry() const { return state_->guardian.registry(); }

void LocalJob::start(Rank rank, const Command& command, const Environment& environment) {
  Environment variables = environment;
  variables.insert(state_->spec.environment.begin(), state_->spec.environment.end());
  variables.insert({{"LANDFALL_RANK", std::to_string(rank)},
                    {"LANDFALL_SIZE", std::to_string(size())},
                    {"LANDFALL_JOB_DIR", job_dir()},
                    {bootstrap::meeting_variable, size() > 1 ? job_dir() : ""},
                    {"LANDFALL_JOB_ID", state_->id},
                    {"LANDFALL_HOSTS", ""},  // An inherited one would lead into another job.
                    {"LANDFALL_INTERFACE", interface()}});
  // StarPU 1.3 binds its workers from core 0 up, whatever the mask, unless it is told to read it.
  constexpr const char* starpu_reads_mask = "STARPU_WORKERS_GETBIND";
  if (!state_->cores.empty() && !current_environment().contains(starpu_reads_mask)) {
    variables.emplace(starpu_reads_mask, "1");
  }
  state_->ranks.start(rank, {.command = on_rank(rank, command),
                             .environment = variables,
                             .pid_variable = bootstrap::pid_variable});
}

void LocalJob::restart(Rank rank) { state_->ranks.restart(rank); }

Process& LocalJob::set_aside(Rank rank) { return state_->ranks.set_aside(rank); }

pid_t LocalJob::pid(Rank rank) const { return state_->ranks.process(rank).pid(); }

void LocalJob::signal(Rank rank, int signal_number) {
  state_->ranks.process(rank).signal(signal_number);
}

void LocalJob::start_keeper(const std::string& landfall_command, const Recovery& recovery) {
  if (!state_->star) {
    state_->log.emplace(Options{.job_dir = job_dir(),
                                .secret_file = variable("LANDFALL_SECRET_FILE"),
                                .job_id = state_->id,
                                .interface = interface()},
                        keeper_settings_for(state_->ranks, recovery));
    return;
  }
  const GateServer& server = state_->gate_server.emplace(state_->ranks.gate());
  const std::string copy = state_->guardian.scratch();
  state_->log.emplace(
      Options{.job_dir = job_dir(), .job_id = state_->id},
      ProcessSpec{.command = on_switch(
                      {"/bin/sh", "-c", outlive_warnings, "landfall", landfall_command, "keeper",
                       job_dir(), "--ignore-crashes", "--of-launcher", "--shared-copy", copy,
                       fmt::format("--min-ranks={}", recovery.min_ranks),
                       fmt::format("--await-restarts={}", recovery.replacement_time().count())}),
                  .environment = {{"LANDFALL_INTERFACE", interface()}},
                  .input = server.keepers_end(),
                  .output = "/dev/null",
                  .errors = "/dev/null",
                  .registry = state_->guardian.registry()},
      copy);
}

void LocalJob::stop_keeper() { state_->log.reset(); }

void LocalJob::retire(const std::vector<Rank>& ranks) {
  membership::Log(membership::storage_in_folder(job_dir()))
      .end_ranks(membership::Entry::Kind::retire, ranks, membership::Entry::witnessed);
}

std::optional<Exit> LocalJob::wait(Rank rank, std::chrono::milliseconds timeout) {
  return state_->ranks.process(rank).wait_for(timeout);
}

int LocalJob::supervise() {
  return launch::supervise(state_->ranks, {.start = [](Rank) {}});
}

int LocalJob::run(const Command& command, const Recovery& recovery) {
  start_keeper(this_program(), recovery);
  return launch::supervise(
      state_->ranks, {.start = [&](Rank rank) { start(rank, command); },
                      .recovery = recovery,
                      .must_be_joined = must_be_joined(size(), state_->spec.environment, command),
                      .log = &*state_->log,
                      .mend_folder = [this] { std::ignore = state_->guardian.scratch(); }});
}

std::string LocalJob::output(Rank rank) const {
  return state_->spec.output == Output::captured ? contents_of(state_->ranks.output_file(rank))
                                                 : "";
}

std::string LocalJob::errors(Rank rank) const {
  return state_->spec.output == Output::captured ? contents_of(state_->ranks.errors_file(rank))
                                                 : "";
}

void LocalJob::cut(const std::vector<Rank>& from, const std::vector<Rank>& to) {
  state_->links().set_cut(from, to, true);
}

void LocalJob::cut_both_ways(const std::vector<Rank>& some, const std::vector<Rank>& others) {
  cut(some, others);
  cut(others, some);
}

void LocalJob::heal(const std::vector<Rank>& from, const std::vector<Rank>& to) {
  state_->links().set_cut(from, to, false);
}

void LocalJob::heal() {
  std::vector<Rank> all(size());
  std::iota(all.begin(), all.end(), 0);
  heal(all, all);
}

std::string LocalJob::interface() const { return state_->star ? Star::interface : "lo"; }

std::string LocalJob::address(Rank rank) const {
  return state_->star ? Star::address(rank) : "127.0.0.1";
}

Command LocalJob::on_rank(Rank rank, const Command& command) const {
  Command placed = state_->star ? state_->star->on_rank(rank, command) : command;
  if (state_->cores.empty()) return placed;
  const std::string cores = fmt::to_string(fmt::join(state_->cores.at(rank), ","));
  return wrapped({"taskset", "--cpu-list", cores}, placed);
}

Command LocalJob::on_switch(const Command& command) const {
  return state_->star ? state_->star->on_switch(command) : command;
}

void move_to_network_of(const std::filesystem::path& job_dir) { Star::move_to_switch_of(job_dir); }

}  // namespace landfall::launch
