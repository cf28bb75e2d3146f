#pragma once

#include <atomic>

#include "protocol/base/host.hpp"

namespace landfall::protocol {

/// Whether other ranks may have lost this process, judged by the age of their newest proof of it.
/// That covers a pause, a run of short pauses and a cut alike. Health writes it, and the Engine
/// reads it. Times are on the host's clock.
class Presence {
 public:
  void begin(Time now) { proof_ = now; }

  /// Another rank has shown that it holds a proof from `at`. No rank of the job loses a peer whose
  /// proof is younger than `safe_age`.
  void note_proof_held(Time at, Time now, Duration safe_age) {
    if (at <= proof_) return;
    if (now - proof_ >= safe_age) ++absences_;
    proof_ = at;
    safe_until_ = at + safe_age;
  }

  void set_end_of_lease(Time end) { leased_until_.store(end, std::memory_order_relaxed); }
  /// If not, the job may have replaced this process. See `Lease`.
  [[nodiscard]] bool has_a_lease(Time now) const {
    return now < leased_until_.load(std::memory_order_relaxed);
  }

  /// Ask this before `absences`, so that an absence which ends in between is not missed.
  [[nodiscard]] bool is_absent(Time now) const { return now >= safe_until_.load(); }
  /// How many have ended.
  [[nodiscard]] std::uint32_t absences() const { return absences_; }

 private:
  Time proof_{};
  std::atomic<Time> safe_until_{};
  std::atomic<Time> leased_until_{never};
  std::atomic<std::uint32_t> absences_{0};
};

}  // namespace landfall::protocol
