#include "bench/harness/usage.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <string>

#include "bench/harness/payload.hpp"
#include "replay/run/scheduler.hpp"
#include "replay/run/usage.hpp"
#include "scheduling/worker_thread.hpp"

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
  const auto bytes = replay::process_status_bytes(field);
  if (!bytes) throw std::runtime_error("/proc/self/status has no " + field);
  return static_cast<double>(*bytes) / (1 << 20);
}

}  // namespace

double cpu_seconds(clockid_t clock) {
  return std::chrono::duration<double>(replay::cpu_time(clock)).count();
}

Usage Usage::so_far() {
  Usage usage{.total = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID), .verifying = verify_cpu_seconds()};
  for (const fs::directory_entry& thread : fs::directory_iterator("/proc/self/task")) {
    const bool is_main = thread.path().filename() == std::to_string(getpid());
    const auto name = first_word<std::string>(thread.path() / "comm");
    if (is_main || name == scheduling::worker_thread_name) continue;
    usage.progress += first_word<double>(thread.path() / "schedstat") / 1e9;
  }
  return usage;
}

std::set<std::uint64_t> socket_inodes() {
  std::set<std::uint64_t> inodes;
  for (const fs::directory_entry& descriptor : fs::directory_iterator("/proc/self/fd")) {
    struct stat status {};
    if (stat(descriptor.path().c_str(), &status) == 0 && S_ISSOCK(status.st_mode)) {
      inodes.insert(status.st_ino);
    }
  }
  return inodes;
}

std::uint64_t connections_opened() {
  // Each protocol has a line of names, and then a line of values.
  std::ifstream file("/proc/self/net/snmp");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_words(names);
    std::istringstream value_words(values);
    for (std::string name, value; name_words >> name && value_words >> value;) {
      if (name == "ActiveOpens") return std::stoull(value);
    }
  }
  throw std::runtime_error("/proc/self/net/snmp has no ActiveOpens");
}

double resident_mib() { return status_mib("VmRSS:"); }

double peak_resident_mib() { return status_mib("VmHWM:"); }

void reset_peak_resident() { std::ofstream("/proc/self/clear_refs") << "5"; }

}  // namespace landfall::bench
