#pragma once

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace landfall::test {

/// A control group of the test's own, with so much CPU time in each 100 ms.
class Quota {
 public:
  explicit Quota(int quota_us) {
    std::string name = is_unified_ ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu";
    name += "/landfall-test-XXXXXX";
    const bool is_made = mkdtemp(name.data()) != nullptr;
    folder_ = name;
    is_set_ = is_made && set(quota_us);
  }
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota() { rmdir(folder_.c_str()); }

  [[nodiscard]] bool is_set() const { return is_set_; }
  [[nodiscard]] bool set(int quota_us) const {
    return write(is_unified_ ? "cpu.max" : "cpu.cfs_quota_us", quota_us);
  }
  [[nodiscard]] bool add(pid_t process) const { return write("cgroup.procs", process); }

 private:
  [[nodiscard]] bool write(const char* file, int number) const {
    return static_cast<bool>(std::ofstream(folder_ / file) << number << std::flush);
  }

  bool is_unified_ = std::filesystem::exists("/sys/fs/cgroup/cgroup.controllers");
  std::filesystem::path folder_;
  bool is_set_ = false;
};

/// Threads that use all the CPU time that they get, until they are destroyed.
inline std::vector<std::jthread> spin_threads(std::size_t count) {
  std::vector<std::jthread> busy(count);
  for (std::jthread& each : busy) {
    each = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  }
  return busy;
}

}  // namespace landfall::test
