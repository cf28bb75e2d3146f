#include "launch/surveyor.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <system_error>
#include <utility>

#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/connection.hpp"
#include "launch/system.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

/// However large the job, the launcher asks 100 ranks a second on average.
constexpr auto period_per_rank = 10ms;
constexpr auto shortest_period = 1s;
/// These outlast a hiccup. They are counted, not timed, so that a pause of the launcher condemns
/// nobody.
constexpr unsigned silences_for_proof = 3;
/// If a survey takes longer, the launcher may have been paused.
constexpr auto longest_survey = 3s;

/// For each rank, whether some running rank has no session with it.
std::vector<bool> lost_in(const Json& reports, Rank size) {
  std::vector<bool> is_lost(size);
  const auto note = [&](Rank first, Rank last) {
    for (Rank rank = first; rank <= last && rank < size; ++rank) is_lost[rank] = true;
  };
  for (const Json& report : reports) {
    for (const Json& range : report.value("lost", Json::array())) note(range.at(0), range.at(1));
    for (const Json& peer : report.value("troubled_peers", Json::array())) {
      if (peer.at("state") == "readmitting") note(peer.at("rank"), peer.at("rank"));
    }
  }
  return is_lost;
}

/// Only running ranks report theirs.
std::chrono::milliseconds longest_peer_timeout_in(const Json& reports) {
  std::chrono::milliseconds longest{};
  for (const Json& report : reports)
    longest = std::max(longest, 1ms * report.value("peer_timeout_ms", std::int64_t{0}));
  return longest > 0ms ? longest : bootstrap::peer_timeout_from_environment();
}

std::filesystem::path folder_of(pid_t process) { return "/proc/" + std::to_string(process); }

bool has_a_node(const std::filesystem::path& process) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process / "task", error), end; thread != end;
       thread.increment(error)) {
    if (contents_of(thread->path() / "comm") == "lf-control\n") return true;
  }
  return false;
}

/// All zeros if the process has gone.
struct Stat {
  explicit Stat(const std::filesystem::path& process) {
    std::string line;
    std::getline(std::ifstream(process / "stat"), line);
    std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent >> group;
  }

  char state = 0;
  pid_t parent = 0;
  pid_t group = 0;
};

/// The /proc of another namespace numbers processes otherwise.
bool is_proc_ours() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(::getpid());
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(folder_of(process) / "task", error), end;
       thread != end; thread.increment(error)) {
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

bool is_stopped(pid_t process) { return Stat(folder_of(process)).state == 'T'; }

std::string name_of_stop(pid_t process) {
  const std::string status = contents_of(folder_of(process) / "status");
  return std::to_string(process) +
         status.substr(std::min(status.find("voluntary_ctxt_switches"), status.size()));
}

}  // namespace

std::string stop_that_holds(pid_t shell, pid_t joined) {
  if (!is_proc_ours()) return {};
  std::vector<pid_t> left = children_of(shell);
  const auto is_unreaped = [](pid_t child) { return Stat(folder_of(child)).state == 'Z'; };
  if (const auto child = std::ranges::find_if(left, is_stopped); child != left.end())
    return name_of_stop(*child);
  if (is_stopped(shell) && std::ranges::any_of(left, is_unreaped)) return name_of_stop(shell);
  while (!left.empty()) {
    const pid_t process = left.back();
    left.pop_back();
    // A script that works may keep some other child stopped.
    if (is_stopped(process) && (process == joined || has_a_node(folder_of(process))))
      return name_of_stop(process);
    std::ranges::copy(children_of(process), std::back_inserter(left));
  }
  return {};
}

bool is_stopped_below(pid_t ancestor, pid_t process) {
  const auto stat_of = [](pid_t id) { return Stat(folder_of(id)); };
  if (!is_proc_ours() || stat_of(process).state != 'T') return false;
  while (process != 0 && process != ancestor) process = stat_of(process).parent;
  return process == ancestor;
}

std::set<pid_t> groups_with_a_stopped_process(bool must_have_a_node) {
  std::set<pid_t> groups;
  std::error_code error;
  if (!is_proc_ours()) return {};
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const Stat stat(entry->path());
    if (stat.state == 'T' && (!must_have_a_node || has_a_node(*entry))) groups.insert(stat.group);
  }
  return groups;
}

Surveyor::Surveyor(const RankSet& ranks, Environment location)
    : ranks_(ranks),
      // This path stays good if the command is upgraded during the job.
      status_{.command = {"/proc/self/exe", "status", "--json"},
              .environment = std::move(location),
              .output = ranks.guardian().scratch() / "status.json",
              .errors = "/dev/null",
              .registry = ranks.guardian().registry()},
      period_(std::max<Clock::duration>(shortest_period, ranks.size() * period_per_rank)),
      due_(Clock::now() + period_),
      silences_(ranks.size()),
      silent_for_(ranks.size()),
      is_rejoining_(ranks.size()) {}

std::optional<Clock::time_point> Surveyor::next_due() const {
  return process_ ? std::nullopt : std::optional(due_);
}

std::vector<Rank> Surveyor::find_hung_ranks() {
  if (!process_ && Clock::now() >= due_) begin();
  if (!process_ || !process_->wait_for(0ms)) return {};
  process_.reset();
  due_ = Clock::now() + period_;
  std::vector<Rank> hung = judge(contents_of(status_.output));
  if (std::ranges::any_of(silences_,
                          [](unsigned count) { return count > 0 && count < silences_for_proof; }))
    due_ = Clock::now() + shortest_period;
  return hung;
}

void Surveyor::begin() {
  restarted_during_survey_.clear();
  due_ = Clock::now() + period_;
  try {
    std::filesystem::remove(status_.output);
    process_.emplace(status_);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // A host that is short of processes for a moment must not end the job. The next one may start.
  }
}

/// Its `join` waits for every other rank, also for one that nobody has missed. A survey cannot
/// find a replacement that has not been let in yet.
bool Surveyor::is_a_replacement_waiting(const Json& reports) {
  bool has_a_job = false;
  bool is_joining = false;
  for (Rank rank = 0; rank < ranks_.size(); ++rank) {
    if (restarted_during_survey_.contains(rank)) continue;
    const bool is_running = reports.at(rank).value("state", "") == "running";
    if (is_running || ranks_.process(rank).wait_for({})) is_rejoining_[rank] = false;
    const bool is_gathering =
        is_rejoining_[rank] && reports.at(rank).value("state", "") == "joining";
    has_a_job = has_a_job || is_running || is_gathering;
    is_joining = is_joining || is_rejoining_[rank];
  }
  return has_a_job && is_joining;
}

std::vector<Rank> Surveyor::judge(const std::string& report) {
  const Json status = Json::parse(report, nullptr, /*allow_exceptions=*/false);
  // There is none before the first rank has called `join`.
  if (!status.is_object() || status.at("ranks") != ranks_.size()) return {};
  const Json& reports = status.at("reports");
  const std::vector<bool> is_lost = lost_in(reports, ranks_.size());
  const bool are_all_needed = is_a_replacement_waiting(reports);
  const auto longest_pause = longest_peer_timeout_in(reports);
  const Clock::time_point now = Clock::now();
  const Clock::duration since_last =
      std::min(now - std::exchange(judged_at_, now), period_ + longest_survey);
  std::optional<std::set<pid_t>> stopped_groups;
  const auto may_be_stopped = [&](Rank rank) {
    if (ranks_.is_remote(rank) || ranks_.process(rank).stopped()) return true;
    if (!is_lost[rank] && !are_all_needed) return false;
    if (is_stopped_below(ranks_.process(rank).pid(), ranks_.notes_of(rank).process)) return true;
    if (!stopped_groups) stopped_groups = groups_with_a_stopped_process();
    return stopped_groups->contains(ranks_.process(rank).pid());
  };
  std::vector<Rank> hung;
  for (Rank rank = 0; rank < ranks_.size(); ++rank) {
    const std::string problem = reports.at(rank).value("problem", "");
    // So many may have called a stopped process that its kernel takes no more. Or it has no port
    // yet.
    const bool is_silent = problem.find(bootstrap::process_is_silent) != std::string::npos ||
                           (!problem.empty() && may_be_stopped(rank));
    silences_[rank] = is_silent ? silences_[rank] + 1 : 0;
    silent_for_[rank] = silences_[rank] > 1 ? silent_for_[rank] + since_last : Clock::duration{};
    const bool is_overdue = are_all_needed && silent_for_[rank] >= longest_pause;
    if ((is_lost[rank] || is_overdue) && silences_[rank] >= silences_for_proof)
      hung.push_back(rank);
  }
  return hung;
}

}  // namespace landfall::launch
