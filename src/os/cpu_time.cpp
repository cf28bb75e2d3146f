#include "os/cpu_time.hpp"

#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>

#include "os/proc_file.hpp"

namespace landfall::os {
namespace {

ThreadTimes parse_schedstat(const char* text) {
  char* rest = nullptr;
  const std::chrono::nanoseconds running(std::strtoll(text, &rest, 10));
  return {running, std::chrono::nanoseconds(std::strtoll(rest, nullptr, 10))};
}

}  // namespace

std::vector<ThreadAccount> accounts_of_threads() {
  std::vector<ThreadAccount> accounts;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error)) {
    ThreadAccount& account = accounts.emplace_back();
    account.id = std::stoi(task->path().filename());
    for_each_line((task->path() / "comm").c_str(), [&](const char* line) {
      account.name = line;
      return false;
    });
    for_each_line((task->path() / "schedstat").c_str(), [&](const char* line) {
      account.times = parse_schedstat(line);
      return false;
    });
  }
  return accounts;
}

std::chrono::nanoseconds cpu_time_of_process() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ThreadTimer::ThreadTimer() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ThreadTimes ThreadTimer::lap() {
  std::array<char, 80> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const ThreadTimes now = parse_schedstat(text.data());
  return now - std::exchange(last_, now);
}

}  // namespace landfall::os
