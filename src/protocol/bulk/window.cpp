#include "protocol/bulk/window.hpp"

#include <algorithm>

#include "wire/frame.hpp"

namespace landfall::protocol {
namespace {

constexpr Duration slack = 100us;
constexpr std::uint64_t max_window_bytes = 64 << 20;
constexpr std::uint64_t chunks_per_window = 4;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Duration Window::target_delay() const { return 2 * base_delay_ + slack; }

std::uint64_t Window::bytes() const {
  const auto wanted = static_cast<std::uint64_t>(bytes_per_second_ * seconds(target_delay()));
  return std::clamp(wanted, min_bytes_, max_window_bytes);
}

std::uint64_t Window::chunk_bytes() const {
  return std::min<std::uint64_t>(bytes() / chunks_per_window, wire::max_chunk_bytes);
}

bool Window::has_room(const Share& share) const {
  return share.outstanding_bytes == 0 || share.outstanding_bytes < share.limit_bytes;
}

bool Window::has_room(Time now) {
  while (!counted_.empty() && counted_.front().overdue_at <= now) {
    counted_.front().share->limit_bytes /= 2;
    uncount(counted_.front());
  }
  return counted_bytes_ + chunk_bytes() / 2 <= bytes();
}

bool Window::is_used_only_by(const Share& share) const {
  return std::ranges::all_of(counted_,
                             [&](const Flight& flight) { return flight.share == &share; });
}

Time Window::deadline() const { return counted_.empty() ? never : counted_.front().overdue_at; }

void Window::issue(Flight& flight, Share& share, std::uint64_t bytes, Time now) {
  if (counted_.empty() && demand_lapsed_) {
    interval_start_ = now;
    interval_bytes_ = 0;
    demand_lapsed_ = false;
  }
  if (share.fastest == Duration::zero() && share.outstanding_bytes == 0) {
    share.limit_bytes = min_bytes_;
  }
  flight.share = &share;
  flight.bytes = bytes;
  flight.issued = now;
  flight.overdue_at = now + 3 * std::max(target_delay(), share.fastest);
  share.outstanding_bytes += bytes;
  counted_bytes_ += bytes;
  counted_.push_back(flight);
}

void Window::arrive(Flight& flight, Time now, Duration held) {
  Share& share = *flight.share;
  const Duration delay = std::max<Duration>(now - flight.issued - held, 1us);
  share.fastest = share.fastest == Duration::zero() ? delay : std::min(share.fastest, delay);
  if (flight.counted.is_linked()) {
    share.limit_bytes = std::min(share.limit_bytes + flight.bytes, bytes());
  }
  sample_delay(delay);
  sample_rate(flight.bytes, now);
  abandon(flight);
}

void Window::abandon(Flight& flight) {
  if (flight.share == nullptr) return;
  if (flight.counted.is_linked()) uncount(flight);
  std::exchange(flight.share, nullptr)->outstanding_bytes -= flight.bytes;
}

void Window::uncount(Flight& flight) {
  counted_bytes_ -= flight.bytes;
  flight.counted.unlink();
}

/// A longer delay may be our own queue, so it is believed only while the window is at its least.
void Window::sample_delay(Duration delay) {
  if (base_delay_ == Duration::zero()) {
    base_delay_ = delay;
  } else if (delay < base_delay_) {
    base_delay_ -= (base_delay_ - delay) / 4;
  } else if (bytes() == min_bytes_) {
    base_delay_ += std::min(delay - base_delay_, base_delay_) / 16;
  }
}

void Window::sample_rate(std::uint64_t bytes, Time now) {
  interval_bytes_ += bytes;
  if (now - interval_start_ < 2 * target_delay()) return;
  const double rate = static_cast<double>(interval_bytes_) / seconds(now - interval_start_);
  if (rate > bytes_per_second_) {
    bytes_per_second_ += (rate - bytes_per_second_) / 2;
  } else if (!demand_lapsed_) {
    bytes_per_second_ += (rate - bytes_per_second_) / 8;
  }
  interval_start_ = now;
  interval_bytes_ = 0;
  demand_lapsed_ = demand_lapsed_ && counted_bytes_ <= bytes;
}

}  // namespace landfall::protocol
