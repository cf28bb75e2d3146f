// Which chunk the Puller grants next, and on which stream.

#include <algorithm>
#include <tuple>

#include "protocol/bulk/puller.hpp"

namespace landfall::protocol {
namespace {

constexpr std::uint64_t trial_chunk_bytes = 4096;

}  // namespace

Time Puller::grant() {
  const Time now = host_.clock();
  Time deadline = never;
  window_.expire(now);
  while (Source* source = choose_source(grants_ % fairness_period == 0)) {
    // Senders take fair turns, and so do the messages of one that is busy with urgent ones.
    const bool is_fair_turn = grants_ % fairness_period == 0;
    const bool oldest = is_fair_turn || source->grants_by_urgency >= fairness_period;
    Pull& pull = oldest ? source->by_age.front() : *source->by_urgency.begin();
    if (!window_.has_room_for(source->share, oldest || outranks_all_in_flight(pull))) {
      // Only another sender could use what an overdue one gives up.
      if (!window_.is_used_only_by(source->share) || &wanting_.front() != &wanting_.back())
        deadline = window_.deadline();
      break;
    }
    source->grants_by_urgency = oldest ? 0 : source->grants_by_urgency + 1;
    grant_chunk(*source, pull, now);
  }
  if (wanting_.empty()) window_.note_idle();
  flush_streams();

  if (std::exchange(short_of_streams_, false)) {
    for (auto source = wanting_.begin(); source != wanting_.end() && !short_of_streams_; ++source) {
      if (source->streams.empty()) open_streams(*source);
    }
  }
  return deadline;
}

Puller::Source* Puller::choose_source(bool longest_waiting) {
  wanting_.remove_if([](const Source& source) { return source.by_age.empty(); });
  const bool is_alone = !wanting_.empty() && &wanting_.front() == &wanting_.back();
  window_.note_rivals(wanting_.size());
  Source* best = nullptr;
  for (Source& source : wanting_) {
    if (source.streams.empty()) continue;
    if (!window_.allows(source.share, is_alone) &&
        (source.share.lateness > 0 || !outranks_all_in_flight(*source.by_urgency.begin())))
      continue;
    if (best == nullptr ||
        (longest_waiting ? source.last_grant < best->last_grant
                         : *source.by_urgency.begin() < *best->by_urgency.begin())) {
      best = &source;
    }
  }
  return best;
}

/// Such a message need not wait for the window.
bool Puller::outranks_all_in_flight(const Pull& pull) const {
  return !active_.empty() && std::ranges::all_of(active_, [&](const PullStream& stream) {
    return pull.urgency().outranks(stream.chunks.back().urgency);
  });
}

/// A stream beyond those that the rate needs is used only to get past something less urgent.
Puller::PullStream& Puller::choose_stream(Source& source, Urgency urgency) {
  const auto cost = [&](std::size_t index) {
    const PullStream& stream = *source.streams[index];
    const auto lesser_chunks = std::ranges::count_if(
        stream.chunks, [&](const Chunk& chunk) { return urgency.outranks(chunk.urgency); });
    return std::tuple(lesser_chunks, index >= striping_.streams(), stream.outstanding_bytes);
  };
  std::size_t best = 0;
  for (std::size_t index = 1; index < source.streams.size(); ++index) {
    if (cost(index) < cost(best)) best = index;
  }
  return *source.streams[best];
}

void Puller::grant_chunk(Source& source, Pull& pull, Time now) {
  Range& range = pull.ungranted.back();
  // Once parts of chunks no longer count as headway, a whole one must be quick on any link.
  const std::uint64_t usual = is_failing(source)
                                  ? std::min(window_.chunk_bytes(), trial_chunk_bytes)
                                  : window_.chunk_bytes();
  // A short last chunk would cost a round of its own.
  const bool last = range.size <= std::min(usual + usual / 2, wire::max_chunk_bytes);
  const std::uint64_t size = last ? range.size : usual;

  PullStream& stream = choose_stream(source, pull.urgency());
  if (active_.empty()) striping_.resume(now);
  if (stream.chunks.empty()) {
    stream.quiet_ticks = 0;
    active_.push_back(stream);
  }
  Chunk& chunk = stream.chunks.emplace_back();
  chunk.transfer = &pull;
  chunk.offset = range.offset;
  chunk.size = size;
  chunk.urgency = pull.urgency();
  window_.issue(chunk.flight, source.share, size, now);
  stream.outstanding_bytes += size;
  ++pull.chunks;
  source.last_grant = ++grants_;

  wire::Frame frame{.type = wire::FrameType::grant,
                    .tag = chunk.offset,
                    .id = pull.message_id,
                    .size = size,
                    .priority = pull.priority,
                    .extra = stream.chunks_reported = stream.chunks_done};
  wire::seal(frame);
  stream.connection->hold(wire::bytes_of(frame));
  flush_later(stream);

  range = {range.offset + size, range.size - size};
  if (last) pull.ungranted.pop_back();
  pull.ungranted_bytes -= size;
  pull.by_urgency.unlink();
  if (pull.ungranted.empty()) {
    pull.by_age.unlink();
  } else {
    source.by_urgency.insert(pull);
  }
}

}  // namespace landfall::protocol
