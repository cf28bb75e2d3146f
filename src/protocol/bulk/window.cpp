#include "protocol/bulk/window.hpp"

#include <algorithm>

#include "wire/frame.hpp"

namespace landfall::protocol {
namespace {

/// The queue that keeps the link busy between two acknowledgements.
constexpr Duration wire_slack = 80us;
/// What the socket buffers hold while threads sleep.
constexpr Duration window_slack = 1000us;
/// The most that is allowed for jitter, and so the most delay that it can add.
constexpr Duration max_headroom = 4ms;
/// Headroom shrinks while the rate keeps above this part of the estimate, and grows below it.
constexpr double steady_part = 0.92;
constexpr std::uint64_t max_window_bytes = 64 << 20;
constexpr unsigned max_lateness = 4;
constexpr double first_guess_bytes_per_second = 1e7;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

double Window::Meter::rate(Time now) const {
  return static_cast<double>(bytes) / seconds(now - start);
}

std::uint64_t Window::bytes_in(Duration duration) const {
  const auto bytes = static_cast<std::uint64_t>(bytes_per_second_ * seconds(duration));
  return std::clamp(bytes, min_bytes_, max_window_bytes);
}

/// A peer's round trip may have been measured through our own queue, so that much is discounted.
Duration Window::wire_time(const Share& share) const {
  const Duration least = std::min(least_round_trip_, share.round_trip);
  const Duration base = std::max(least, share.round_trip - (2 * least + wire_slack));
  // On a long path, doubling the round trip is too much if it is steady, and too little if not.
  const Duration near = std::min(base, wire_slack);
  const Duration far = base - near;
  const auto headroom =
      std::chrono::duration_cast<Duration>(headroom_ * std::min(12 * far, max_headroom));
  return wire_slack + 2 * near + 3 * far / 2 + headroom;
}

Duration Window::window_time() const { return 3 * usual_wire_time_ / 2 + window_slack; }

/// On a host whose threads wake late, a window that only followed the rate would dwindle with it.
std::uint64_t Window::window_bytes() const {
  const std::uint64_t wanted =
      std::max(bytes_in(window_time()), std::min(bytes_in(20ms), 12 * min_bytes_));
  // A shaper lets the first bytes through at any speed, so a rate is trusted only as it lasts.
  return std::min(wanted, min_bytes_ + arrived_bytes_);
}

Duration Window::time_for(std::uint64_t bytes) const {
  const double rate = bytes_per_second_ > 0 ? bytes_per_second_ : first_guess_bytes_per_second;
  return std::chrono::duration_cast<Duration>(static_cast<double>(bytes) / rate * 1s);
}

/// A peer's part of the wire limit must stay large enough for TCP to keep to it.
std::uint64_t Window::most_breadth() const {
  return std::clamp<std::uint64_t>(rivals_, 1, bytes_in(usual_wire_time_) / min_bytes_);
}

std::uint64_t Window::breadth() const { return std::min(breadth_.count(), most_breadth()); }

/// Each peer needs a second chunk on its way while its first arrives.
std::uint64_t Window::chunk_bytes() const {
  return std::min<std::uint64_t>(window_bytes() / (2 * breadth() + 1), wire::max_chunk_bytes);
}

std::uint64_t Window::wire_limit_bytes(const Share& share) const {
  return bytes_in(wire_time(share));
}

void Window::note_round_trip(Share& share, Duration round_trip) {
  share.round_trip = round_trip;
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  if (usual_wire_time_ == Duration::zero()) usual_wire_time_ = wire_time(share);
}

void Window::expire(Time now) {
  while (deadline() <= now) {
    Share& share = *counted_.front().share;
    share.lateness = std::min(share.lateness + 1, max_lateness);
    uncount(counted_.front());
  }
}

Time Window::deadline() const {
  return counted_.empty() ? never : counted_.front().overdue_at + excused_;
}

bool Window::allows(const Share& share, bool is_alone) const {
  return share.outstanding_bytes < (window_bytes() / breadth()) >> (is_alone ? 0 : share.lateness);
}

/// A peer's first packets leave at once whatever the wire limit, so peers are limited in number.
bool Window::has_room_for(const Share& share, bool overdraw) const {
  const std::uint64_t factor = overdraw ? 2 : 1;
  const std::uint64_t max_shares = 3 * bytes_in(usual_wire_time_) / min_bytes_;
  return counted_bytes_ + chunk_bytes() / 2 <= factor * window_bytes() &&
         (share.counted_flights > 0 || counted_shares_ < factor * max_shares);
}

bool Window::is_used_only_by(const Share& share) const {
  return counted_shares_ == (share.counted_flights > 0 ? 1 : 0);
}

void Window::issue(Flight& flight, Share& share, std::uint64_t bytes, Time now) {
  if (counted_.empty() && std::exchange(demand_lapsed_, false)) interval_ = {now};
  usual_wire_time_ += (wire_time(share) - usual_wire_time_) / 8;
  flight.share = &share;
  flight.bytes = bytes;
  // At its least, the window of a slow link is longer than `window_time`.
  flight.overdue_at =
      now - excused_ + 2 * std::max(window_time(), time_for(counted_bytes_ + bytes));
  share.outstanding_bytes += bytes;
  if (share.counted_flights++ == 0) ++counted_shares_;
  counted_bytes_ += bytes;
  counted_.push_back(flight);
}

void Window::arrive(Flight& flight, Time now) {
  const std::uint64_t bytes = flight.bytes;
  if (!flight.counted.is_linked()) {
    excused_ += 2 * time_for(bytes);
  } else if (flight.share->lateness > 0) {
    --flight.share->lateness;
  }
  arrived_bytes_ += bytes;
  abandon(flight);
  sample_rate(bytes, now);
  sample_breadth(bytes, now);
}

void Window::abandon(Flight& flight) {
  if (flight.share == nullptr) return;
  if (flight.counted.is_linked()) uncount(flight);
  std::exchange(flight.share, nullptr)->outstanding_bytes -= flight.bytes;
}

void Window::note_idle() {
  demand_lapsed_ = true;
  breadth_.abandon_trial();
  breadth_interval_.reset();
}

void Window::collapse() {
  bytes_per_second_ = 0;
  arrived_bytes_ = 0;
}

void Window::uncount(Flight& flight) {
  counted_bytes_ -= flight.bytes;
  if (--flight.share->counted_flights == 0) --counted_shares_;
  flight.counted.unlink();
}

/// The estimate rises quickly and falls slowly, since most shortfalls are not the link's.
void Window::sample_rate(std::uint64_t bytes, Time now) {
  interval_.bytes += bytes;
  // Chunks that shared a slow link end close together, which says nothing of its rate.
  if (now - interval_.start < window_time() || interval_.bytes < min_bytes_) return;
  const double rate = interval_.rate(now);
  if (bytes_per_second_ > 0 && !demand_lapsed_) adjust_headroom(rate);
  if (bytes_per_second_ == 0) {
    bytes_per_second_ = rate;
  } else if (rate > bytes_per_second_) {
    bytes_per_second_ += (rate - bytes_per_second_) / 3;
  } else if (!demand_lapsed_) {
    bytes_per_second_ +=
        (rate - bytes_per_second_) *
        std::min(0.5, seconds(now - interval_.start) / seconds(64 * window_time()));
  }
  interval_ = {now};
  demand_lapsed_ = false;
}

/// The estimate stays near the best recent rate, so a shortfall from it means an idle link.
void Window::adjust_headroom(double rate) {
  const double part = rate / bytes_per_second_;
  const bool still_growing = part > 2 - steady_part;
  if (!still_growing) headroom_ = std::clamp(headroom_ + (steady_part - part) / 2, 0.0, 1.0);
}

void Window::sample_breadth(std::uint64_t bytes, Time now) {
  constexpr int windows = 3;
  if (!breadth_interval_) breadth_interval_ = {now + window_time()};
  Meter& meter = *breadth_interval_;
  if (now <= meter.start) return;
  meter.bytes += bytes;
  if (now - meter.start < windows * window_time() || meter.bytes < windows * window_bytes()) return;
  breadth_.note_rate(meter.rate(now), most_breadth());
  breadth_interval_.reset();
}

}  // namespace landfall::protocol
