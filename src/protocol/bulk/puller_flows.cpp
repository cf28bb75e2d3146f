// Which of the Puller's streams go first, and which are worth exchanging for fresh ones.

#include <algorithm>

#include "protocol/bulk/puller.hpp"

namespace landfall::protocol {
namespace {

constexpr unsigned ticks_between_renewals = 5;
/// A stream that was waited for less than this has held up too little to be worth a dial.
constexpr Duration least_compared_wait = 100ms;
/// A fresh flow takes a while to reach its speed.
constexpr int round_trips_to_settle = 500;

}  // namespace

void Puller::renew_streams(Rank peer) {
  if (!sources_.contains(peer)) return;
  const auto streams = source_of(peer).streams;
  for (PullStream* stream : streams) retire(*stream);
}

/// It closes once its chunks have come.
void Puller::retire(PullStream& stream) {
  if (stream.chunks.empty()) return close(stream);
  stream.retiring = true;
  reschedule(*stream.source);
}

/// Only the first few streams get chunks, so those must cover all links.
void Puller::interleave_links(Source& source) {
  if (source.share.links == 1) return;
  std::map<const void*, unsigned> seen;
  std::map<const PullStream*, unsigned> places;
  for (const PullStream* stream : source.streams) places[stream] = seen[stream->link]++;
  std::ranges::stable_sort(source.streams, {}, [&](const PullStream* one) { return places[one]; });
}

double Puller::best_speed_of(const Source& source) {
  double best = 0;
  for (const PullStream* stream : source.streams) best = std::max(best, stream->lately.speed());
  return best;
}

/// For each tick.
void Puller::compare_streams() {
  for (auto& [rank, source] : sources_) {
    const double best_speed = best_speed_of(source);
    for (PullStream* stream : source.streams) {
      const PullStream::Use& use = stream->lately;
      if (use.waited >= least_compared_wait / 2 && use.speed() < best_speed / 4)
        stream->is_slow = true;
    }
  }
  if (++ticks_since_renewal_ % ticks_between_renewals == 0) renew_a_lagging_stream();
}

/// A bond or a multipath fabric picks a flow's link by a hash of its ports, so a fresh flow gets
/// another draw. That helps one that is slower than its sibling. It also helps a spare, which is
/// never worth using if it shares a link with the stream in use.
void Puller::renew_a_lagging_stream() {
  PullStream* slowest = nullptr;
  PullStream* spare = nullptr;
  double least_part = 2.0 / 3;
  for (auto& [rank, source] : sources_) {
    const double best_speed = best_speed_of(source);
    Duration longest_wait{};
    for (const PullStream* stream : source.streams)
      longest_wait = std::max(longest_wait, stream->lately.waited);
    for (PullStream* stream : source.streams) {
      const PullStream::Use use = std::exchange(stream->lately, {});
      if (stream->age_ticks * config_.pace() <= round_trips_to_settle * source.share.round_trip) {
        stream->is_slow = false;
        continue;
      }
      if ((stream->is_slow || use.waited >= least_compared_wait) &&
          use.speed() < least_part * best_speed) {
        least_part = use.speed() / best_speed;
        slowest = stream;
      }
      if (use.bytes == 0 && stream->chunks.empty() && longest_wait >= 4 * least_compared_wait &&
          (spare == nullptr || stream->age_ticks > spare->age_ticks)) {
        spare = stream;
      }
    }
  }
  if (PullStream* const chosen = slowest != nullptr ? slowest : spare) retire(*chosen);
}

}  // namespace landfall::protocol
