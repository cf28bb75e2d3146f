#pragma once

#include <map>
#include <string_view>

#include "protocol/base/config.hpp"
#include "protocol/base/stall_timer.hpp"
#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// Something that went wrong with an attempt to move chunks, and was not this node's own doing.
struct BulkFault {
  enum class Kind : std::uint8_t {
    failed_dial,
    reset,
    reset_before_any_byte,
    corrupt_chunk,
    stuck_grants,
    stuck_chunks,
  };

  Kind kind;
  Time attempt_began;        ///< On the judge's clock.
  unsigned stuck_ticks = 0;  ///< That found the stream stuck, this one included.
  std::string_view detail{};
};

/// Applies the StallTimer's rule to bulk streams, and words the verdict.
class StallJudge {
 public:
  /// A stream that still moves bytes after this many ticks of work has mended any earlier fault.
  static constexpr unsigned ticks_to_prove_a_stream = 10;

  StallJudge(const Config& config, BulkHost& host)
      : config_(config), host_(host), ticked_at_(host.clock()) {}

  /// A clock that leaves out most of this process's own pauses.
  [[nodiscard]] Time now() const;
  void handle_tick();
  /// Counts a fault that held up `transfer` on its peer's timer, and tells the engine of a stall.
  void note_fault(const Transfer& transfer, StallTimer& timer, const BulkFault& fault);
  /// Likewise for each tick, since the attempt that would decide may never end.
  void review(const Transfer& transfer, StallTimer& timer, Time last_fault_at);
  void set_suspected(Rank peer, bool is_suspected);
  [[nodiscard]] bool is_suspected(Rank peer) const { return suspects_.contains(peer); }

 private:
  void condemn(const Transfer& transfer, const StallTimer& timer, std::string_view last_fault);

  const Config& config_;
  BulkHost& host_;
  Time ticked_at_;  ///< On the host's clock.
  Time last_tick_{};
  std::map<Rank, Time> suspects_;  ///< With when each fell silent.
};

}  // namespace landfall::protocol
