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
  std::uint64_t crowded_ns = 0;  ///< The most of that which the process's own threads can explain.

  bool operator==(const Work&) const = default;
  friend Work operator+(const Work& a, const Work& b) {
    return {a.elapsed_ns + b.elapsed_ns, a.expected_ns + b.expected_ns, a.spent_ns + b.spent_ns,
            a.waited_ns + b.waited_ns, a.crowded_ns + b.crowded_ns};
  }
  friend Work operator-(const Work& a, const Work& b) {
    return {a.elapsed_ns - b.elapsed_ns, a.expected_ns - b.expected_ns, a.spent_ns - b.spent_ns,
            a.waited_ns - b.waited_ns, a.crowded_ns - b.crowded_ns};
  }

  [[nodiscard]] bool has_tasks() const { return expected_ns > 0 && spent_ns > 0; }
  /// Spent over expected time. It needs tasks, as do the rest.
  [[nodiscard]] double pace() const { return over_expected(spent_ns); }
  /// The same, less the waits that the job may have caused itself, as a hub's transfers do.
  [[nodiscard]] double hosts_pace() const { return over_expected(hosts_ns()); }
  /// `typical` is the median `pace`. That cancels any error which all estimates share.
  [[nodiscard]] bool lags(double typical) const { return hosts_pace() >= 1.5 * typical; }
  /// A rank that is nearly idle holds nobody up, and its few tasks meet cold caches.
  [[nodiscard]] bool is_slow(double typical) const {
    return lags(typical) && hosts_ns() >= elapsed_ns / 10;
  }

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
