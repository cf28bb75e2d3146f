#pragma once

#include <cstdint>
#include <ctime>
#include <set>

namespace landfall::bench {

double cpu_seconds(clockid_t clock);

/// CPU seconds of this process.
struct Usage {
  static Usage so_far();

  double total = 0;
  double progress = 0;   ///< Of the threads that the messaging system started.
  double verifying = 0;  ///< See `verify_cpu_seconds`.

  friend Usage operator-(const Usage& a, const Usage& b) {
    return {a.total - b.total, a.progress - b.progress, a.verifying - b.verifying};
  }
  friend Usage operator+(const Usage& a, const Usage& b) {
    return {a.total + b.total, a.progress + b.progress, a.verifying + b.verifying};
  }
};

/// The inode numbers of this process's sockets.
std::set<std::uint64_t> socket_inodes();
/// TCP connections begun from this network namespace, by any process and answered or not.
std::uint64_t connections_opened();

double resident_mib();
/// The most since the last `reset_peak_resident`.
double peak_resident_mib();
void reset_peak_resident();

}  // namespace landfall::bench
