#pragma once

#include "landfall/types.hpp"
#include "launch/keeper.hpp"

namespace landfall::launch {

/// Judges for how long nothing may come over the connection of a remote rank.
class Silence {
 public:
  /// The host has been heard. It `is_blocked` if its pulses may now wait behind unread output.
  void end(bool is_blocked);
  void grow(Clock::duration time);
  /// The host has answered over a new connection.
  void note_answer();
  /// True once, when probes have failed for so long that the output must be taken to hear the host.
  bool begin_to_make_room();

  [[nodiscard]] Clock::duration length() const { return length_; }
  [[nodiscard]] Clock::duration probe_period() const;
  [[nodiscard]] bool wants_probe() const { return length_ - answered_at_ >= probe_period(); }
  [[nodiscard]] bool is_making_room() const { return length_ < room_until_; }
  [[nodiscard]] bool is_fatal() const;

 private:
  Clock::duration longest_ = keeper::longest_silence();
  // All count from when the host was last heard.
  Clock::duration length_{};
  Clock::duration answered_at_{};
  Clock::duration mended_at_{};  ///< The last answer that was slow to come.
  Clock::duration room_until_{};
  bool is_blocked_ = false;
};

}  // namespace landfall::launch
