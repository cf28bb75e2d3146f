#include "bootstrap/environment.hpp"

#include <absl/strings/ascii.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <limits>
#include <map>
#include <thread>

#include "bootstrap/board.hpp"
#include "bootstrap/check_options.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/hosts/node_list.hpp"
#include "bootstrap/launched.hpp"
#include "bootstrap/notes.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "landfall/hosts.hpp"
#include "landfall/options.hpp"
#include "landfall/status.hpp"
#include "os/affinity.hpp"

namespace landfall {
namespace bootstrap {
namespace {

using Names = std::initializer_list<const char*>;
using Units = std::map<std::string_view, double>;

struct Variable {
  std::string_view name;
  std::string_view value;

  [[noreturn]] void expected(std::string_view what) const {
    refuse("{} is {}, but must be {}", name, quote(value), what);
  }
};

std::string_view value_of(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): we never set one
  return value != nullptr ? trim(value) : "";
}

/// Whether a rank of a larger launch has started this program as a job of its own.
bool runs_by_itself() {
  return value_of("LANDFALL_SIZE") == "1" && !value_of(meeting_variable).empty();
}

/// Such a program must not see these, or it would enter the launch's log as one of its stages.
bool is_of_the_launch(std::string_view name, std::string_view value) {
  if (name == "LANDFALL_JOB_DIR" || name == "LANDFALL_HOSTS")
    return value == value_of(meeting_variable);
  return name == "LANDFALL_KEEPER" || name == "LANDFALL_JOB_ID" || name == "LANDFALL_SPARES" ||
         name == "LANDFALL_RESTARTED" || name == "LANDFALL_RECOVERS" || name == called_at_variable;
}

/// The first of `names` that is set and not blank.
std::optional<Variable> find(Names names) {
  for (const char* name : names) {
    const std::string_view value = value_of(name);
    if (value.empty() || (is_of_the_launch(name, value) && runs_by_itself())) continue;
    return Variable{name, value};
  }
  return std::nullopt;
}

/// A number and a unit, such as "1.5s". Empty unless the product is from 0 to `most`.
std::optional<std::uint64_t> parse_quantity(std::string_view text, const Units& units,
                                            double most) {
  const std::size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto number = parse_number<double>(text.substr(0, digits));
  const auto unit = units.find(absl::AsciiStrToLower(std::string(trim(text.substr(digits)))));
  if (!number || unit == units.end() || *number * unit->second > most) return std::nullopt;
  return std::llround(*number * unit->second);
}

void parse(const Variable& variable, std::string& text) { text = variable.value; }

void parse(const Variable& variable, bool& is_on) {
  is_on = variable.value == "1";
  if (!is_on && variable.value != "0") variable.expected("0 or 1");
}

void parse(const Variable& variable, std::uint32_t& count) {
  const auto number = parse_number<std::uint32_t>(variable.value);
  if (!number) variable.expected("a whole number from 0 to 4294967295");
  count = *number;
}

void parse(const Variable& variable, std::chrono::milliseconds& duration) {
  const Units units{{"", 1e3}, {"ms", 1}, {"s", 1e3}, {"m", 6e4}, {"min", 6e4}, {"h", 3.6e6}};
  const auto milliseconds = parse_quantity(variable.value, units, 1e15);
  if (!milliseconds) variable.expected("a time such as 500ms, 6s or 2min");
  duration = std::chrono::milliseconds(*milliseconds);
}

void parse(const Variable& variable, LogLevel& level) {
  constexpr std::array names{"debug", "info", "warning", "error"};
  const auto* const found =
      std::ranges::find(names, absl::AsciiStrToLower(std::string(variable.value)));
  if (found == names.end()) variable.expected("debug, info, warning or error");
  level = static_cast<LogLevel>(found - names.begin());
}

void parse(const Variable& variable, std::vector<unsigned>& cores) {
  for (const std::string_view item : split(variable.value, ',')) {
    const auto range = parse_range(item);
    if (!range || range->last >= CPU_SETSIZE) variable.expected("a list of cores such as 0,4-5");
    for (unsigned core = range->first; core <= range->last; ++core) cores.push_back(core);
  }
}

template <typename T>
bool read(Names names, T& field) {
  const auto variable = find(names);
  if (variable) parse(*variable, field);
  return variable.has_value();
}

template <typename T>
void read_bytes(const char* name, T& field) {
  const auto variable = find({name});
  if (!variable) return;
  const Units units{{"", 1},     {"b", 1},       {"k", 1 << 10},   {"kib", 1 << 10},
                    {"kb", 1e3}, {"m", 1 << 20}, {"mib", 1 << 20}, {"mb", 1e6},
                    {"gb", 1e9}, {"g", 1 << 30}, {"gib", 1 << 30}};
  const auto most = std::min(static_cast<double>(std::numeric_limits<T>::max()), 1e18);
  const auto bytes = parse_quantity(variable->value, units, most);
  if (!bytes) variable->expected("a size such as 4096, 32KiB or 64MiB, within its limit");
  field = static_cast<T>(*bytes);
}

void read_ports(Options& options) {
  const auto variable = find({"LANDFALL_PORTS"});
  if (!variable) return;
  const auto range = parse_range(variable->value);
  if (!range || range->first == 0 || range->last > 65535) {
    variable->expected("a range of ports such as 7000-7063");
  }
  options.first_port = static_cast<std::uint16_t>(range->first);
  options.last_port = static_cast<std::uint16_t>(range->last);
}

/// How many consecutive ranks srun's --distribution gives a node before it moves to the next.
Rank slurm_block_size() {
  const auto distribution = find({"SLURM_DISTRIBUTION"});
  if (!distribution) return max_ranks;
  if (distribution->value.starts_with("cyclic")) return 1;
  if (distribution->value.starts_with("arbitrary")) {
    distribution->expected("block, cyclic or plane, unless LANDFALL_JOB_DIR is set");
  }
  Rank ranks = max_ranks;
  if (distribution->value.starts_with("plane")) read({"SLURM_DIST_PLANESIZE"}, ranks);
  return std::clamp<Rank>(ranks, 1, max_ranks);
}

/// Slurm may number its tasks in another order than its variables give, as 26.05 does by topology.
void check_slurms_order(std::string_view host_list, std::string_view node_list) {
  Rank task = 0;
  std::uint32_t node = 0;
  if (is_under_another_launcher() || find({"LANDFALL_RANK"}) || !find({"SLURM_STEP_NODELIST"}) ||
      !read({"SLURM_PROCID"}, task) || !read({"SLURM_NODEID"}, node)) {
    return;
  }
  const std::vector<HostSlot> slots = parse_hosts(host_list, "Slurm's node list");
  const std::vector<std::string> nodes = expand_node_list(node_list);
  if (task >= slots.size() || node >= nodes.size() ||
      slots[task].host == absl::AsciiStrToLower(nodes[node])) {
    return;
  }
  refuse(
      "Slurm has started task {} on {}, but its node list puts that task on {}. Give srun "
      "--distribution=block, or set LANDFALL_JOB_DIR, which a heterogeneous step needs in any case",
      task, nodes[node], slots[task].host);
}

/// Given only a secret file, a Slurm step uses its node list as the hosts file.
void read_slurm_hosts(Options& options, bool is_a_rank = true) {
  const auto nodes = find({"SLURM_STEP_NODELIST", "SLURM_JOB_NODELIST"});
  const auto tasks = find({"SLURM_STEP_TASKS_PER_NODE", "SLURM_TASKS_PER_NODE"});
  const bool has_other_rendezvous =
      !options.job_dir.empty() || !options.hosts_file.empty() || !options.host_list.empty();
  if (nodes && tasks && !has_other_rendezvous && !options.secret_file.empty() &&
      !runs_by_itself()) {
    options.host_list = hosts_from_slurm(nodes->value, tasks->value, slurm_block_size());
    if (is_a_rank) check_slurms_order(options.host_list, nodes->value);
  }
}

/// Under `run --hosts`, the host soon puts back what a cleaner of TMPDIR has taken.
void await_launchers_files() {
  using namespace std::chrono_literals;
  if (!find({"LANDFALL_LAUNCH"})) return;
  const auto folder = std::filesystem::path(value_of(notes_variable)).parent_path();
  const Clock::time_point end = Clock::now() + 8s;
  for (const char* name : {"LANDFALL_SECRET_FILE", "LANDFALL_HOSTS"}) {
    const std::filesystem::path file = value_of(name);
    std::error_code error;
    while (!file.empty() && file.parent_path() == folder && !exists(file, error) &&
           Clock::now() < end)
      std::this_thread::sleep_for(50ms);
  }
}

void read_rendezvous(Options& options) {
  await_launchers_files();
  // A way that is given must not lose to one that ranks higher in the environment.
  if (options.job_dir.empty() && options.hosts_file.empty() && options.host_list.empty()) {
    read({"LANDFALL_JOB_DIR"}, options.job_dir);
    read({"LANDFALL_HOSTS"}, options.hosts_file);
    read({"LANDFALL_HOST_LIST"}, options.host_list);
  }
  if (options.secret_file.empty()) read({"LANDFALL_SECRET_FILE"}, options.secret_file);
  read({"LANDFALL_KEEPER"}, options.keeper);
  read_ports(options);
}

/// `PMIX_RANK` then says no more than Slurm's own variables, and may be left from an outer step.
bool is_pmix_slurms() {
  const auto job = find({"PMIX_NAMESPACE"});
  return job && job->value.starts_with("slurm.") && find({"SLURM_PROCID"});
}

/// A launcher's id is the same on all ranks only if that launcher itself started them.
std::string own_step() {
  if (find({"LANDFALL_RANK"})) return {};
  const auto job = find({"SLURM_JOB_ID"});
  const auto step = find({"SLURM_STEP_ID"});
  std::string id;
  // MPICH has no id, but starts all of its daemons in one step.
  if (is_under_another_launcher() && find({"OMPI_COMM_WORLD_RANK", "PMIX_RANK"})) {
    read({"PMIX_NAMESPACE"}, id);
    // That repeats with mpirun's process id. This key is random, but is not meant to be shown.
    if (const auto key = find({"OMPI_MCA_orte_precondition_transports"}); key && !id.empty())
      id += fmt::format(".{:016x}", hash_of_stage(key->value));
  } else if (job && step) {
    id = fmt::format("{}.{}", job->value, step->value);
    // A job that is requeued keeps its number, and may count its steps from 0 again.
    if (const auto count = find({"SLURM_RESTART_COUNT"}); count && count->value != "0")
      id += fmt::format(".{}", count->value);
  }
  return id;
}

void read_name(Options& options) {
  if (!read({"LANDFALL_JOB_ID"}, options.job_id)) options.job_id = own_step();
  if (const auto stage = find({"LANDFALL_STAGE"})) {
    options.stage = stage->value;
  } else if (is_child_of_a_rank()) {
    options.stage.reset();
    if (options.size == 1) options.stage = make_unnamed_stage();
  }
}

/// sbatch makes its script task 0 of the whole allocation, although it starts no other task.
bool is_in_batch_script(const Options& options) {
  const auto kind = find({"ENVIRONMENT"});
  const bool has_rendezvous = !options.job_dir.empty() || !options.secret_file.empty();
  return find({"SLURM_JOB_ID"}) && ((kind && kind->value == "BATCH") || !has_rendezvous) &&
         !find({"SLURM_STEP_ID", "LANDFALL_RANK", "LANDFALL_SIZE", "OMPI_COMM_WORLD_RANK",
                "PMI_RANK", "PMIX_RANK"});
}

/// Returns false if nothing has given this process a place in a job.
bool read_rank_and_size(Options& options) {
  if (runs_by_itself()) return true;
  if (is_in_batch_script(options)) return false;
  // A lone program needs none of the ports that the node list would give it.
  if (value_of("LANDFALL_SIZE") != "1") read_slurm_hosts(options);
  const bool has_rank = read({"LANDFALL_RANK", "OMPI_COMM_WORLD_RANK", "PMI_RANK"}, options.rank) ||
                        (!is_pmix_slurms() && read({"PMIX_RANK"}, options.rank)) ||
                        read({"SLURM_PROCID"}, options.rank);
  const bool has_size = read({"LANDFALL_SIZE", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE"}, options.size) ||
                        (!is_under_another_launcher() &&
                         read({"SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"}, options.size));
  if (has_size && !has_rank) {
    if (!find({"LANDFALL_SIZE"})) {
      options.size = 1;
      return false;  // An allocation's shell, which is not a rank.
    }
    if (options.size > 1) refuse("LANDFALL_SIZE is set, but LANDFALL_RANK is not");
  }
  if (has_size) return true;
  if (!options.hosts_file.empty()) {
    options.size = static_cast<Rank>(read_hosts_file(options.hosts_file).size());
  } else if (!options.host_list.empty()) {
    options.size = static_cast<Rank>(parse_hosts(options.host_list, "the host list").size());
  } else if (const auto rank = find({"LANDFALL_RANK", "PMI_RANK", "PMIX_RANK"})) {
    refuse("{} is set, but LANDFALL_SIZE is not", rank->name);
  } else {
    return false;
  }
  return true;
}

/// The last of the processes that a launcher has started.
void set_spares_aside(Options& options) {
  Rank spares = 0;
  if (!read({"LANDFALL_SPARES"}, spares)) return;
  if (spares >= options.size)
    refuse("LANDFALL_SPARES is {}, but the job has only {} processes", spares, options.size);
  options.spare = options.rank >= options.size - spares && options.rank < options.size;
  options.size -= spares;
  options.recovers = options.recovers || spares > 0;
  if (options.spare) options.rank = 0;
}

}  // namespace

std::uint32_t shards_from_environment() {
  constexpr std::uint32_t most = 256;
  std::uint32_t shards = 0;
  if (read({"LANDFALL_SHARDS"}, shards) && (shards == 0 || shards > most)) {
    throw Exception(ErrorCode::invalid_argument,
                    fmt::format("LANDFALL_SHARDS is {}, but must be from 1 to {}", shards, most));
  }
  return shards;
}

std::chrono::milliseconds peer_timeout_from_environment() {
  std::chrono::milliseconds timeout = Options{}.peer_timeout;
  read({"LANDFALL_PEER_TIMEOUT"}, timeout);
  return timeout;
}

std::chrono::milliseconds join_timeout_from_environment() {
  std::chrono::milliseconds timeout = Options{}.join_timeout;
  read({"LANDFALL_JOIN_TIMEOUT"}, timeout);
  return timeout;
}

std::chrono::milliseconds slow_after_from_environment() {
  std::chrono::milliseconds time = std::chrono::seconds(45);
  read({"LANDFALL_SLOW_AFTER"}, time);
  if (time.count() != 0 && (time < std::chrono::seconds(1) || time > std::chrono::hours(24))) {
    throw Exception(ErrorCode::invalid_argument,
                    "LANDFALL_SLOW_AFTER must be from 1 s to a day, or 0 to drain no slow host");
  }
  return time;
}

/// Inside an allocation, another launcher's ranks inherit Slurm's variables from the batch script
/// or from that launcher's daemons. They then say nothing about this process.
bool is_under_another_launcher() {
  if (find({"OMPI_COMM_WORLD_RANK"})) return true;
  const auto rank = is_pmix_slurms() ? find({"PMI_RANK"}) : find({"PMI_RANK", "PMIX_RANK"});
  if (!rank) return false;
  // srun may set these variables too.
  const auto task = find({"SLURM_PROCID"});
  const auto job = find({"PMIX_NAMESPACE"});
  return !find({"SLURM_STEP_ID"}) || !task || task->value != rank->value ||
         (job && !job->value.starts_with("slurm."));
}

std::string launchers_variable(const char* name) {
  const auto variable = find({name});
  return variable ? std::string(variable->value) : "";
}

Rank count_founders(Rank size) {
  return std::min(size, parse_number<Rank>(launchers_variable(founders_variable)).value_or(size));
}

Options read_environment(Options options, Place place) {
  read_rendezvous(options);
  if (place == Place::given) {
    if (options.size > 1) read_slurm_hosts(options);
  } else if (read_rank_and_size(options)) {
    set_spares_aside(options);
  } else if (place == Place::required) {
    refuse(
        "no launcher has given this process a rank and a size. To run it by itself, set "
        "LANDFALL_SIZE=1. If a wrapper or a container has cleared its environment, have that pass "
        "the variables on");
  }
  read_name(options);
  // Unset, the build id names the program, so the check is always on. Only a job of several
  // programs needs it: see journal/bugs/two-programs-became-one-job.md.
  read({"LANDFALL_PROGRAM"}, options.program);
  read({"LANDFALL_RESTARTED"}, options.restarted);
  read({"LANDFALL_RECOVERS"}, options.recovers);
  read({"LANDFALL_INTERFACE"}, options.interface);
  read({"LANDFALL_CONGESTION_CONTROL"}, options.congestion_control);
  // A mark lets urgent packets pass others in a switch's queue. It is off since each site chooses
  // its values, and may drop the rest. Set it to the one that the site honours. Its gain has not
  // been measured: journal/urgent.md has only that of a host's own queue.
  read({"LANDFALL_URGENT_DSCP"}, options.urgent_dscp);
  // With racks named, a multicast crosses a scarce uplink once and not up to four times. A process
  // cannot find out its rack, so name them wherever uplinks are scarce, or racks fail as a whole.
  // See journal/waits-of-sums-and-gets.md.
  read({"LANDFALL_RACK"}, options.rack);
  options.join_timeout = join_timeout_from_environment();
  options.peer_timeout = peer_timeout_from_environment();
  read({"LANDFALL_WARN_AFTER"}, options.warn_after);
  read_bytes("LANDFALL_EARLY_BUDGET", options.early_budget_bytes);
  read_bytes("LANDFALL_COPY_BUDGET", options.copy_budget_bytes);
  read_bytes("LANDFALL_EAGER_BYTES", options.eager_bytes);
  read({"LANDFALL_MAX_SOCKETS"}, options.max_sockets);
  read({"LANDFALL_PROGRESS_THREADS"}, options.progress_threads);
  read({"LANDFALL_PROGRESS_CORES"}, options.progress_cores);
  read({"LANDFALL_METRICS"}, options.metrics);
  read({"LANDFALL_TRACE"}, options.trace);
  read({"LANDFALL_RESERVED_CORES"}, options.reserved_cores);
  read({"LANDFALL_LOG_LEVEL"}, options.log_level);
  return options;
}

Options options_for_a_tool() {
  note_a_cleared_environment();
  Options options = read_environment({}, Place::optional);
  check_options(options);
  return options;
}

}  // namespace bootstrap

Options job_from_environment() {
  Options options;
  bootstrap::read_rendezvous(options);
  bootstrap::read_slurm_hosts(options, /*is_a_rank=*/false);
  bootstrap::read({"LANDFALL_JOB_ID"}, options.job_id);
  bootstrap::read({"LANDFALL_SIZE"}, options.size);
  options.stage = bootstrap::launchers_variable("LANDFALL_STAGE");
  return options;
}

std::vector<unsigned> Options::worker_cores() const {
  std::vector<unsigned> cores = os::rank_cores();
  if (reserved_cores < cores.size()) cores.resize(cores.size() - reserved_cores);
  return cores;
}

Options Options::from_environment() {
  Options options = bootstrap::read_environment({}, bootstrap::Place::required);
  bootstrap::check_options(options);
  return options;
}

}  // namespace landfall
