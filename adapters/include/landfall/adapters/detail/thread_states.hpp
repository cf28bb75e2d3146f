#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <string>
#include <utility>

namespace landfall::detail {

/// Tells threads that wait from threads that work, by what the kernel knows of them.
class ThreadStates {
 public:
  /// Whether to call `all_wait` now, given for how long jobs have waited. A short wait begins anew.
  bool is_due(std::chrono::milliseconds waited) {
    if (waited < between_surveys) *this = {};
    if (waited < next_survey_) return false;
    next_survey_ = waited + between_surveys;
    return true;
  }

  /// Whether several surveys in a row have found that `threads` wait, and that no other works.
  bool all_wait(const std::set<pid_t>& threads) {
    constexpr int surveys_needed = 3;  // A busy thread may be caught waiting for a lock.
    const Survey found = survey();
    if (found.is_unsure && !found.any_works) return false;
    const auto waits = [&](pid_t thread) {
      return found.spinning.contains(thread) || waits_for_a_thread(thread);
    };
    const bool agrees = !found.any_works && (!found.spinning.empty() || !threads.empty()) &&
                        std::ranges::all_of(threads, waits);
    agreeing_surveys_ = agrees ? agreeing_surveys_ + 1 : 0;
    return agreeing_surveys_ >= surveys_needed;
  }

  /// Whether it sleeps on a lock, a condition or a future, and not on a timer or a file.
  static bool waits_for_a_thread(pid_t thread) { return call_of(thread) == SYS_futex; }

 private:
  static constexpr std::chrono::milliseconds between_surveys{250};

  struct Survey {
    bool any_works = false;
    bool is_unsure = false;  ///< A thread has had too little time to be judged.
    std::set<pid_t> spinning{};
  };

  static long call_of(pid_t thread) {
    long call = -1;
    return std::ifstream(path_of(thread, "syscall")) >> call ? call : -1;
  }

  /// Such a sleep ends by itself, and may be what the others wait for. The main thread often sleeps
  /// on a timer only to wait for them.
  static bool sleeps_on_a_timer(pid_t thread) {
    return thread != getpid() && call_of(thread) == SYS_clock_nanosleep;
  }

  /// Judges the process's other threads by their time since the last survey. One that
  /// spins calls `sched_yield`, and so spends much of it in the kernel, with no page fault, read or
  /// write.
  Survey survey() {
    constexpr std::uint64_t fewest_ticks = 10;
    Survey found;
    std::map<pid_t, Times> kept;
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
         entry.increment(error)) {
      const auto thread =
          static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
      const Times now = times_of(thread);
      Times& since = kept[thread] = now;
      if (thread == gettid()) continue;
      const Times before = times_.try_emplace(thread, now).first->second;
      const std::uint64_t in_kernel = now.kernel_ticks - before.kernel_ticks;
      const std::uint64_t all = now.user_ticks - before.user_ticks + in_kernel;
      const bool yields = all >= fewest_ticks ? 5 * in_kernel >= all
                                              : now.is_running && gives_its_core_away(before, now);
      if (yields && now.work == before.work) {
        found.spinning.insert(thread);
      } else if (all >= fewest_ticks || now.waits_for_a_disk || sleeps_on_a_timer(thread)) {
        found.any_works = true;
      } else if (now.is_running) {
        found.is_unsure = true;
        since = before;
      }
    }
    times_ = std::move(kept);
    return found;
  }

  struct Times {
    bool is_running = false;
    bool waits_for_a_disk = false;
    std::uint64_t user_ticks = 0;
    std::uint64_t kernel_ticks = 0;
    std::uint64_t run_ns = 0;
    std::uint64_t forced_switches = 0;  ///< Yields count among them.
    std::string work{};                 ///< It changes with each page fault, read and write.
  };

  /// On a shared core, a thread that yields gets no ticks to be judged by.
  static bool gives_its_core_away(const Times& before, const Times& now) {
    constexpr std::uint64_t fewest_switches = 3;
    constexpr std::uint64_t longest_turn_ns = 50'000;
    const std::uint64_t switches = now.forced_switches - before.forced_switches;
    return switches >= fewest_switches && now.run_ns > before.run_ns &&
           now.run_ns - before.run_ns < switches * longest_turn_ns;
  }

  static std::string path_of(pid_t thread, const char* file) {
    return "/proc/self/task/" + std::to_string(thread) + '/' + file;
  }

  static Times times_of(pid_t thread) {
    constexpr int fields_before_the_times = 10;
    std::string text;
    std::getline(std::ifstream(path_of(thread, "stat")), text);
    std::istringstream fields(text.substr(text.rfind(')') + 1));  // After the thread's name.
    Times times{.is_running = fields >> text && text == "R", .waits_for_a_disk = text == "D"};
    std::getline(std::ifstream(path_of(thread, "io")), times.work, '\0');
    for (int field = 0; field < fields_before_the_times && fields >> text; ++field)
      times.work += text;
    fields >> times.user_ticks >> times.kernel_ticks;
    std::ifstream(path_of(thread, "schedstat")) >> times.run_ns;
    std::ifstream status(path_of(thread, "status"));
    while (status >> text && text != "nonvoluntary_ctxt_switches:") continue;
    status >> times.forced_switches;
    return times;
  }

  std::map<pid_t, Times> times_;
  std::chrono::milliseconds next_survey_ = between_surveys;
  int agreeing_surveys_ = 0;
};

}  // namespace landfall::detail
