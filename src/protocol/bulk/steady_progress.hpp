#pragma once

namespace landfall::protocol {

/// Tells a flow of bytes from a single burst. A burst is no sign of life: a stopped process's
/// kernel still sends what was queued, and acknowledges what fits in its buffer.
class SteadyProgress {
 public:
  void note_bytes() { has_moved_ = true; }

  /// Whether bytes moved since the last tick, as part of a flow.
  [[nodiscard]] bool handle_tick() {
    constexpr unsigned fewest_moves = 3;
    constexpr unsigned most_ticks_between = 15;
    if (!has_moved_) {
      if (++quiet_ticks_ > most_ticks_between) moves_ = 0;
      return false;
    }
    has_moved_ = false;
    quiet_ticks_ = 0;
    return ++moves_ >= fewest_moves;
  }

 private:
  bool has_moved_ = false;
  unsigned moves_ = 0;
  unsigned quiet_ticks_ = 0;
};

}  // namespace landfall::protocol
