#include "bench/harness/usage.hpp"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <string>

#include "bench/harness/payload.hpp"

namespace landfall::bench {
namespace {

namespace fs = std::filesystem;

template <typename T>
T first_word(const fs::path& path) {
  T word{};
  std::ifstream(path) >> word;
  return word;
}

double status_mib(const std::string& field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stod(line.substr(field.size())) / 1024;
  }
  throw std::runtime_error("/proc/self/status has no " + field);
}

}  // namespace

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

Usage Usage::so_far() {
  Usage usage{.total = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID), .verifying = verify_cpu_seconds()};
  for (const fs::directory_entry& thread : fs::directory_iterator("/proc/self/task")) {
    const bool is_main = thread.path().filename() == std::to_string(getpid());
    if (is_main || first_word<std::string>(thread.path() / "comm") == "lf-worker") continue;
    usage.progress += first_word<double>(thread.path() / "schedstat") / 1e9;
  }
  return usage;
}

double resident_mib() { return status_mib("VmRSS:"); }

double peak_resident_mib() { return status_mib("VmHWM:"); }

void reset_peak_resident() { std::ofstream("/proc/self/clear_refs") << "5"; }

std::uint32_t open_sockets() {
  std::uint32_t sockets = 0;
  for (const fs::directory_entry& descriptor : fs::directory_iterator("/proc/self/fd")) {
    std::error_code closed_meanwhile;
    sockets += descriptor.is_socket(closed_meanwhile) ? 1 : 0;
  }
  return sockets;
}

}  // namespace landfall::bench
