#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "protocol/base/ledger.hpp"
#include "wire/observation.hpp"

namespace landfall::detail {

/// Keeps a node's latest transfers and tasks in a ring, for `landfall trace`. Use it within turns.
class Tracer final : protocol::TransferObserver {
 public:
  void record_until(Clock::time_point end, protocol::Ledger& ledger);
  /// The answer to `Question::trace`. Once all who began a recording have had theirs, it ends the
  /// recording and frees the ring, unless that was to last for ever.
  std::string report();

  /// These two are for any thread.
  [[nodiscard]] bool may_be_recording() const {
    return may_be_recording_.load(std::memory_order_relaxed);
  }
  static wire::TracedTransfer describe_task(std::string_view label, std::chrono::nanoseconds spent);
  void add_task(const wire::TracedTransfer& task);

 private:
  struct Entry {
    wire::TracedTransfer transfer;
    std::uint64_t ticket;  ///< Finds the time of its callback.
  };

  void forget();
  void note_match(protocol::Operation& receive, Clock::time_point turn_began) override;
  void note_completions(std::span<protocol::Operation* const> operations) override;

  protocol::Ledger* ledger_ = nullptr;
  Clock::time_point matched_at_{};
  unsigned matches_ = 0;
  Clock::time_point until_{};
  std::vector<Entry> ring_;
  std::uint64_t count_ = 0;
  unsigned readers_ = 0;
  std::atomic<bool> may_be_recording_ = false;
};

}  // namespace landfall::detail
