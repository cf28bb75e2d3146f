#pragma once

#include <ctime>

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

double resident_mib();
/// The most since the last `reset_peak_resident`.
double peak_resident_mib();
void reset_peak_resident();

}  // namespace landfall::bench
