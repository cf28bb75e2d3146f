#pragma once

#include <atomic>
#include <memory>

#include "protocol/base/revocation_log.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Revocations;

/// Passes on the revocations that did not come from Health.
///
/// Health's flood ignores sessions, and no rank may refuse it, or two ranks in a session could
/// disagree about a channel. So a rank that most others have lost, and that no longer follows their
/// work, must not start one. It tells the few peers that it still has through their sessions. So
/// does a rank that has been away for long enough to be lost, until the loss notices have come.
class RevocationRelay {
 public:
  RevocationRelay(const Context& context, Revocations& revocations, const RevocationLog& log)
      : context_(context), revocations_(revocations), log_(log) {}

  /// The log's newest entry is being flooded already.
  void note_flooded();
  /// Call it before any suspicion ends, since a long silence is then forgotten.
  void review_isolation();
  [[nodiscard]] bool is_isolated() const { return take_census().shows_isolation(); }
  void take_turn(bool is_tick);
  /// Passes on all that is left, since Health is about to hand over its news.
  void handle_closing();

 private:
  struct Census {
    Rank in_touch = 0;
    Rank silent = 0;  ///< Live, but unheard for so long that they may have lost this rank.
    Rank lost = 0;
    Rank lost_and_running = 0;
    bool has_newcomer = false;  ///< A running replacement that has had no session yet.

    [[nodiscard]] bool shows_isolation() const;
  };

  [[nodiscard]] bool is_silent(const Peer& peer) const;
  [[nodiscard]] bool is_in_session_with(const Peer& peer) const;
  [[nodiscard]] Census take_census() const;
  void doubt();
  void review_absences();
  bool is_in_doubt();
  void pass_on(std::size_t most_on_their_way);
  void flood(std::size_t most_on_their_way);

  const Context& context_;
  Revocations& revocations_;
  const RevocationLog& log_;
  std::size_t flooded_ = 0;
  std::size_t considered_ = 0;  ///< The log's size at the last `pass_on`.
  Time in_doubt_until_{};
  std::uint32_t absences_ = 0;
  std::shared_ptr<std::atomic<std::size_t>> on_their_way_ =
      std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace landfall::protocol
