#pragma once

#include <sys/syscall.h>
#include <unistd.h>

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
  struct Survey {
    bool any_works = false;
    bool is_unsure = false;  ///< A thread has had too little time to be judged.
    std::set<pid_t> spinning{};
  };

  /// Whether it sleeps on a lock, a condition or a future, and not on a timer or a file.
  static bool waits_for_a_thread(pid_t thread) {
    long call = -1;
    return std::ifstream(path_of(thread, "syscall")) >> call && call == SYS_futex;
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
      if (all >= fewest_ticks && 5 * in_kernel >= all && now.work == before.work) {
        found.spinning.insert(thread);
      } else if (all >= fewest_ticks) {
        found.any_works = true;
      } else if (now.is_running) {
        found.is_unsure = true;
        since = before;
      }
    }
    times_ = std::move(kept);
    return found;
  }

 private:
  struct Times {
    bool is_running = false;
    std::uint64_t user_ticks = 0;
    std::uint64_t kernel_ticks = 0;
    std::string work{};  ///< It changes with each page fault, read and write.
  };

  static std::string path_of(pid_t thread, const char* file) {
    return "/proc/self/task/" + std::to_string(thread) + '/' + file;
  }

  static Times times_of(pid_t thread) {
    constexpr int fields_before_the_times = 10;
    std::string text;
    std::getline(std::ifstream(path_of(thread, "stat")), text);
    std::istringstream fields(text.substr(text.rfind(')') + 1));  // After the thread's name.
    Times times{.is_running = fields >> text && text == "R"};
    std::getline(std::ifstream(path_of(thread, "io")), times.work, '\0');
    for (int field = 0; field < fields_before_the_times && fields >> text; ++field)
      times.work += text;
    fields >> times.user_ticks >> times.kernel_ticks;
    return times;
  }

  std::map<pid_t, Times> times_;
};

}  // namespace landfall::detail
