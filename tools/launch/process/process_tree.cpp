#include "launch/process/process_tree.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "bootstrap/text.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(pid_t process) { return "/proc/" + std::to_string(process); }

/// Any of them may vanish meanwhile.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

std::vector<fs::path> threads_of(pid_t process) { return entries_of(folder_of(process) / "task"); }

bool is_proc_ours() {
  std::error_code error;
  return fs::read_symlink("/proc/self", error) == std::to_string(::getpid());
}

bool is_stopped(pid_t process) {
  const std::string line = contents_of(folder_of(process) / "stat");
  const std::size_t name_end = line.rfind(") ");
  return name_end != std::string::npos && line[name_end + 2] == 'T';
}

/// A process keeps its sockets while it dumps its core, and while the kernel frees its memory.
/// Before Linux 5.16, a dump's signal is not shown.
int signal_that_ends(pid_t process) {
  const std::string line = contents_of(folder_of(process) / "stat");
  const auto fields =
      bootstrap::split(bootstrap::trim(std::string_view(line).substr(line.rfind(')') + 1)), ' ');
  // As proc(5) counts them.
  const auto field = [&](std::size_t number) {
    return number - 3 < fields.size()
               ? bootstrap::parse_number<unsigned>(fields[number - 3]).value_or(0)
               : 0;
  };
  constexpr unsigned exiting = 4;  // The kernel's PF_EXITING.
  const auto signal = static_cast<int>(WTERMSIG(field(52)));
  if (contents_of(folder_of(process) / "status").find("CoreDumping:\t1") != std::string::npos)
    return signal != 0 ? signal : SIGKILL;
  return (field(9) & exiting) != 0 ? signal : 0;
}

bool has_a_node(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](const fs::path& thread) {
    return contents_of(thread / "comm") == "lf-control\n";
  });
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  for (const fs::path& thread : threads_of(process)) {
    std::ifstream list(thread / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

/// It changes whenever one of the process's threads has run.
std::string state_of(pid_t process) {
  std::string state = std::to_string(process);
  for (const fs::path& thread : threads_of(process)) {
    const std::string status = contents_of(thread / "status");
    state += status.substr(std::min(status.find("voluntary_ctxt_switches"), status.size()));
  }
  return state;
}

/// Empty if the rank is not stopped.
std::string stop_below(pid_t child, pid_t joined) {
  if (is_stopped(child)) return state_of(child);
  if (child == joined) return {};
  std::vector<pid_t> family{child};
  bool may_work = false;
  for (std::size_t next = 0; next < family.size(); ++next) {
    const pid_t process = family[next];
    const bool is_program = process == joined || has_a_node(process);
    const bool is_held = is_stopped(process);
    if (is_held && is_program) return state_of(process);
    const std::vector<pid_t> children = children_of(process);
    may_work = may_work || is_program || (children.empty() && !is_held);
    family.insert(family.end(), children.begin(), children.end());
  }
  if (may_work) return {};
  std::string state;
  for (const pid_t process : family) state += state_of(process);
  return state;
}

}  // namespace

std::set<pid_t> groups_in(const std::set<pid_t>& sessions) {
  std::set<pid_t> groups;
  if (!is_proc_ours()) return groups;
  for (const fs::path& entry : entries_of("/proc")) {
    const auto process = bootstrap::parse_number<pid_t>(entry.filename().native());
    if (!process || !sessions.contains(::getsid(*process))) continue;
    if (const pid_t group = ::getpgid(*process); group > 1) groups.insert(group);
  }
  return groups;
}

bool is_running(pid_t process) {
  std::error_code has_none;
  return is_proc_ours() && !fs::read_symlink(folder_of(process) / "exe", has_none).empty();
}

void StopWatch::look(pid_t child, const bootstrap::Notes& noted) {
  next_look_ = Clock::now() + period;
  const std::string stop = is_proc_ours() ? stop_below(child, noted.process) : "";
  const bool has_stayed = std::exchange(last_stop_, stop) == stop && !stop.empty();
  crash_ = is_proc_ours() ? signal_that_ends(noted.process != 0 ? noted.process : child) : 0;
  verdict_ = has_stayed ? std::optional(noted.peer_timeout) : std::nullopt;
}

}  // namespace landfall::launch
