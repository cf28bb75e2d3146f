#pragma once

#include <array>
#include <atomic>
#include <map>

#include "landfall/completion.hpp"
#include "os/affinity.hpp"
#include "os/cpu_time.hpp"
#include "wire/work.hpp"

namespace landfall::detail {

/// Sums what `Node::note_work` is told.
class WorkMeter {
 public:
  /// Reads the sums, and the kernel's account of each thread. That is too slow for a turn.
  class Reader {
   public:
    explicit Reader(const WorkMeter& meter);

    /// Since the last lap that had tasks. It is all zeros if none has ended.
    wire::Work lap();

   private:
    void add_waits(wire::Work& work);

    const WorkMeter& meter_;
    wire::Work sums_;
    std::map<pid_t, os::ThreadTimes> threads_;
  };

  void add(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent) noexcept;

 private:
  struct alignas(64) Stripe {
    std::atomic<std::uint64_t> expected_ns = 0;
    std::atomic<std::uint64_t> spent_ns = 0;
  };

  [[nodiscard]] wire::Work sums() const;

  std::array<Stripe, 64> stripes_;  ///< So that workers share no cache line.
  /// At the start. A host that takes cores away later is slow.
  const std::size_t cores_ = os::allowed_cores().size();
};

}  // namespace landfall::detail
