#include "launch/silence.hpp"

#include <algorithm>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// An answer that takes this long has probably waited for the end of an outage.
constexpr auto slow_answer = 2500ms;
/// For ssh to pass on what it holds.
constexpr auto time_to_make_room = 3s;
/// Probes then stand in for the pulses, and the deadline counts from the last.
constexpr auto probe_period_while_blocked = 2s;

}  // namespace

void Silence::end(bool is_blocked) {
  length_ = answered_at_ = mended_at_ = room_until_ = {};
  is_blocked_ = is_blocked;
}

void Silence::grow(Clock::duration time) { length_ += time; }

void Silence::note_answer() {
  if (length_ - answered_at_ >= probe_period() + slow_answer) mended_at_ = length_;
  answered_at_ = length_;
}

bool Silence::begin_to_make_room() {
  if (room_until_ != 0s || length_ < longest_ * 2 / 3) return false;
  room_until_ = length_ + time_to_make_room;
  return true;
}

Clock::duration Silence::probe_period() const {
  return is_blocked_ ? probe_period_while_blocked : longest_ / 3;
}

bool Silence::is_fatal() const {
  // The last probe before an outage may be that much older than the last pulse would be.
  if (answered_at_ == 0s)
    return length_ >= longest_ + (is_blocked_ ? 2 : 1) * keeper::time_to_get_through;
  // TCP doubles its pauses, so it has tried twice more by four times the end of an outage. A
  // connection that is silent for longer is dead, however well its host answers.
  return length_ - answered_at_ >= longest_ + keeper::time_to_get_through ||
         length_ >= std::clamp<Clock::duration>(4 * mended_at_, longest_, 5 * longest_);
}

}  // namespace landfall::launch
