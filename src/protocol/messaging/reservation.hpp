#pragma once

#include <optional>
#include <utility>

#include "protocol/base/table.hpp"

namespace landfall::protocol {

/// Gives refused senders their turns at a subscription or an offer handler.
///
/// New room goes to early arrivals first, and senders that were never refused can keep those coming
/// for good. So while others are being served, a tick reserves the next room for one refused
/// sender, going round the ranks. It remembers only one; the rest are asked to show themselves
/// again.
class Reservation {
 public:
  /// The sender and the tag that all room is kept for.
  [[nodiscard]] const std::optional<Key>& holder() const { return holder_; }

  void note_probe_turned_away(const Key& key) {
    senders_wait_ = true;
    if (holder_ == key) is_asked_ = false;
    if (!candidate_ || place_of(key.peer) < place_of(candidate_->peer)) candidate_ = key;
  }
  /// A refused sender probes a tag once, and may have done so when this had no say in it.
  void note_unseen_probes() { senders_wait_ = true; }
  /// If the message is refused, another probe follows.
  void note_message(const Key& key) {
    if (candidate_ == key) candidate_.reset();
  }
  void note_taken() {
    holder_.reset();
    has_taken_ = true;
  }
  void note_all_asked() {
    senders_wait_ = false;
    candidate_.reset();
  }
  void give_up() { holder_.reset(); }

  /// Whether the holder must be asked for its message now.
  bool begin_asking() {
    if (std::exchange(is_asked_, true)) return false;
    silent_ticks_ = 0;
    return true;
  }

  /// Returns true if all refused senders must be asked, to find the next.
  bool handle_tick() {
    if (holder_) {
      // Its send may have been cancelled, or matched by a receive.
      if (is_asked_ && ++silent_ticks_ == max_silent_ticks) give_up();
      return false;
    }
    if (!std::exchange(has_taken_, false) || !senders_wait_) return false;
    if (!candidate_) return true;
    holder_ = std::exchange(candidate_, std::nullopt);
    next_rank_ = holder_->peer + 1;
    is_asked_ = false;
    return false;
  }

 private:
  static constexpr std::uint8_t max_silent_ticks = 2;

  /// It wraps, so the ranks before `next_rank_` come last.
  [[nodiscard]] Rank place_of(Rank rank) const { return rank - next_rank_; }

  std::optional<Key> holder_;
  std::optional<Key> candidate_;
  Rank next_rank_ = 0;
  std::uint8_t silent_ticks_ = 0;
  bool is_asked_ = false;
  bool senders_wait_ = false;
  bool has_taken_ = false;
};

}  // namespace landfall::protocol
