#pragma once

#include <array>
#include <cstdint>

namespace landfall::protocol {

/// What a receiver knows of one peer's urgent messages, in constant space. It errs only towards
/// leaving a message to its original. Serials wrap, and 0 is none.
class Serials {
 public:
  /// Its original has come, or its sender has cancelled it.
  void note_original(std::uint32_t serial) {
    raise(too_old_, serial);
    // A match that stayed here for a whole lap would pass for that of a later message.
    std::uint32_t& place = matched_[serial % remembered];
    if (is_later(serial - longest_memory, place)) place = 0;
  }
  void note_match(std::uint32_t serial) {
    std::uint32_t& place = matched_[serial % remembered];
    if (is_too_old(place)) place = serial;
    raise(place, serial);
    // Their places may have been taken, so nothing more is known of those.
    raise(too_old_, serial - remembered);
  }
  /// The same, but false if it may have been noted before.
  bool note_once(std::uint32_t serial) {
    if (is_too_old(serial) || has_matched(serial)) return false;
    note_match(serial);
    return true;
  }

  [[nodiscard]] bool has_matched(std::uint32_t serial) const {
    return matched_[serial % remembered] == serial;
  }
  /// Whether that message may have reached the engine, or have matched long ago.
  [[nodiscard]] bool is_too_old(std::uint32_t serial) const {
    return too_old_ != 0 && !is_later(serial, too_old_);
  }

 private:
  static constexpr std::uint32_t remembered = 256;
  static constexpr std::uint32_t longest_memory = 1 << 24;

  static bool is_later(std::uint32_t one, std::uint32_t other) {
    return static_cast<std::int32_t>(one - other) > 0;
  }
  static void raise(std::uint32_t& place, std::uint32_t serial) {
    if (serial != 0 && (place == 0 || is_later(serial, place))) place = serial;
  }

  std::uint32_t too_old_ = 0;
  std::array<std::uint32_t, remembered> matched_{};
};

}  // namespace landfall::protocol
