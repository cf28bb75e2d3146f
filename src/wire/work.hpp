#pragma once

#include <algorithm>
#include <cstdint>

#include "wire/layout.hpp"

// The evidence that tells a slow host from a busy one. See docs/internals/drains.md.
namespace landfall::wire {

/// What a program has said of its tasks through `Node::note_work`, and what the kernel adds.
struct Work {
  std::uint64_t elapsed_ns = 0;  ///< The time that this covers.
  std::uint64_t expected_ns = 0;
  std::uint64_t spent_ns = 0;
  std::uint64_t waited_ns = 0;   ///< The program's threads were ready to run, and had no core.
  std::uint64_t crowded_ns = 0;  ///< The most of that which the job's own threads can explain.
  std::uint64_t ran_ns = 0;      ///< The program's threads had a core.
  std::uint64_t busiest_ns = 0;  ///< One of them alone had.

  bool operator==(const Work&) const = default;
  friend Work operator+(const Work& a, const Work& b) {
    return {a.elapsed_ns + b.elapsed_ns, a.expected_ns + b.expected_ns, a.spent_ns + b.spent_ns,
            a.waited_ns + b.waited_ns,   a.crowded_ns + b.crowded_ns,   a.ran_ns + b.ran_ns,
            a.busiest_ns + b.busiest_ns};
  }
  friend Work operator-(const Work& a, const Work& b) {
    return {a.elapsed_ns - b.elapsed_ns, a.expected_ns - b.expected_ns, a.spent_ns - b.spent_ns,
            a.waited_ns - b.waited_ns,   a.crowded_ns - b.crowded_ns,   a.ran_ns - b.ran_ns,
            a.busiest_ns - b.busiest_ns};
  }

  /// Its threads are among some that ran for `all_ns` on so many cores. Four equally busy threads
  /// on one core wait for each other up to three quarters of the time.
  void share_cores(std::size_t cores, std::uint64_t all_ns, std::uint64_t their_busiest_ns) {
    const double room = static_cast<double>(cores) * static_cast<double>(their_busiest_ns);
    const auto demand = static_cast<double>(all_ns);
    if (demand > room)
      crowded_ns += static_cast<std::uint64_t>(static_cast<double>(spent_ns) * (1 - room / demand));
  }

  [[nodiscard]] bool has_tasks() const { return expected_ns > 0 && spent_ns > 0; }
  /// Spent over expected time. It needs tasks, as do the rest.
  [[nodiscard]] double pace() const { return over_expected(spent_ns); }
  /// The same, less the waits that the job may have caused itself, as a hub's transfers do.
  [[nodiscard]] double hosts_pace() const { return over_expected(hosts_ns()); }
  /// `typical` is the median `pace`. That cancels any error which all estimates share.
  [[nodiscard]] bool lags(double typical) const { return hosts_pace() >= 1.5 * typical; }
  /// A rank that is nearly idle holds nobody up, and its few tasks meet cold caches.
  [[nodiscard]] bool is_busy() const { return has_tasks() && hosts_ns() >= elapsed_ns / 10; }
  [[nodiscard]] bool is_slow(double typical) const { return lags(typical) && is_busy(); }

 private:
  [[nodiscard]] std::uint64_t hosts_ns() const {
    return spent_ns - std::min({spent_ns, waited_ns, crowded_ns});
  }
  [[nodiscard]] double over_expected(std::uint64_t ns) const {
    return static_cast<double>(ns) / static_cast<double>(expected_ns);
  }
};

static_assert(Packed<Work>);

}  // namespace landfall::wire
