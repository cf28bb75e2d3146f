// Which chunk the Puller grants next, and on which stream.

#include <algorithm>
#include <tuple>

#include "protocol/bulk/puller.hpp"

namespace landfall::protocol {

Time Puller::grant() {
  const Time now = host_.clock();
  Time deadline = never;
  window_.expire(now);
  window_.note_backlog(host_.has_backlog(now));
  window_.note_chain(host_.has_chain(now));
  window_.note_demand({wanting_sources_, busy_sources_, have_one_priority(ready_by_urgency_)});
  for (;;) {
    // Senders take fair turns, and so do the messages of one that is busy with urgent ones.
    Source* const starved = grants_ % fairness_period == 0 ? choose_starved() : nullptr;
    Source* const source = starved != nullptr ? starved : choose_source();
    if (source == nullptr) break;
    const bool is_fair_turn = starved != nullptr;
    const bool oldest = is_fair_turn || source->grants_by_urgency >= fairness_period;
    Pull& pull = oldest ? source->by_age.front() : *source->by_urgency.begin();
    if (!window_.has_room_for(source->share, oldest || outranks_all_in_flight(pull))) {
      // Only another sender could use what an overdue one gives up.
      if (!window_.is_used_only_by(source->share) || wanting_sources_ > 1)
        deadline = window_.deadline();
      break;
    }
    if (!oldest) rounds_.note_served(pull.urgency.round);
    source->share.flows = std::min(window_.flows(source->share), source->streams.size());
    source->grants_by_urgency = oldest ? 0 : source->grants_by_urgency + 1;
    const std::uint64_t flows = window_.flows(source->share);
    if (std::exchange(source->flows_wanted, flows) < flows) open_streams(*source);
    grant_chunk(*source, pull, window_.chunk_bytes(source->share), now);
  }
  hand_out_streams();
  return deadline;
}

bool Puller::may_have_more(const Source& source) const {
  return source.repair.allows(source.share.outstanding_bytes) &&
         (window_.allows(source.share) || outranks_all_in_flight(*source.by_urgency.begin()));
}

/// It passes over only sources that have chunks in flight, however many others wait.
Puller::Source* Puller::choose_source() {
  const auto found = std::ranges::find_if(
      ready_by_urgency_, [this](const Source& source) { return may_have_more(source); });
  return found == ready_by_urgency_.end() ? nullptr : &*found;
}

/// Of the sources that no round will reach while the most urgent has work, the longest unserved.
Puller::Source* Puller::choose_starved() {
  const auto found = std::ranges::find_if(ready_by_turn_, [this](const Source& source) {
    return !source.urgency.takes_turns_with(ready_by_urgency_.begin()->urgency) &&
           may_have_more(source);
  });
  return found == ready_by_turn_.end() ? nullptr : &*found;
}

/// After a fault, only another attempt can clear the source or condemn it. So the attempt does not
/// wait for the window.
void Puller::retry_at_once(Source& source) {
  if (source.stall.is_running() && source.share.outstanding_bytes == 0 &&
      source.ready_by_turn.is_linked()) {
    grant_chunk(source, *source.by_urgency.begin(), window_.chunk_bytes(source.share),
                host_.clock());
  }
}

/// For each tick. A bad path shows only when it is tried, and other bad paths may hold the window
/// for seconds. So a source that waits gets a small chunk outside it: at once on a new stream, and
/// later as often as a small part of the link can carry.
void Puller::probe_if_passed_over(Source& source) {
  constexpr std::uint64_t probe_bytes = RepairLimit::most_first_bytes;
  constexpr unsigned fewest_ticks_between = 5;
  if (source.share.outstanding_bytes > 0 || !source.ready_by_turn.is_linked()) return;
  const bool is_untried = source.streams.front()->chunks_done == 0;
  const bool is_due = ++source.ticks_passed_over >= fewest_ticks_between &&
                      source.ticks_passed_over * config_.pace() >=
                          window_.time_for(fairness_period * wanting_sources_ * probe_bytes);
  if (is_untried || is_due) {
    grant_chunk(source, *source.by_urgency.begin(), probe_bytes, host_.clock());
  }
}

/// Such a message need not wait for the window.
bool Puller::outranks_all_in_flight(const Pull& pull) const {
  return !active_.empty() && std::ranges::all_of(active_, [&](const PullStream& stream) {
    return pull.urgency.outranks(stream.chunks.back().urgency);
  });
}

/// The senders that compete with a message of this one's.
std::uint32_t Puller::rivals_of(const Source& source, Urgency urgency) const {
  PeerCount rivals;
  for (const Source& other : ready_by_urgency_) {
    if (rivals.is_full() || urgency.outranks(other.urgency)) break;
    if (&other != &source && other.share.outstanding_bytes == 0) rivals.add(other.rank);
  }
  for (const PullStream& other : active_) {
    if (rivals.is_full()) break;
    if (other.source != &source && !urgency.outranks(other.chunks.back().urgency))
      rivals.add(other.peer);
  }
  return rivals.count();
}

/// A stream beyond those that the rate needs is used only to get past something less urgent.
Puller::PullStream& Puller::choose_stream(Source& source, Urgency urgency, std::uint64_t bytes) {
  constexpr std::ptrdiff_t most_chunks_compared = 64;
  // In TCP's slow start, a stream carries about as much in a round trip as it has so far.
  const std::uint64_t warm_bytes =
      std::min(window_.wire_limit_bytes(source.share), wire::long_chunk_bytes);
  const auto round_trips_on = [&](const PullStream& stream) {
    return static_cast<double>(stream.outstanding_bytes + bytes) /
           static_cast<double>(
               std::min(config_.min_window_bytes + stream.carried_bytes, warm_bytes));
  };
  const auto cost = [&](std::size_t index) {
    const PullStream& stream = *source.streams[index];
    // Other movers have those chunks in their caches, and wait for the lock meanwhile.
    const auto latest = std::min(std::ssize(stream.chunks),
                                 urgency.outranks(stream.laxest) ? most_chunks_compared : 0);
    const auto lesser_chunks =
        std::count_if(stream.chunks.end() - latest, stream.chunks.end(),
                      [&](const Chunk& chunk) { return urgency.outranks(chunk.urgency); });
    return std::tuple(!stream.takes_grants(), stream.is_slow, lesser_chunks,
                      index >= source.share.flows, round_trips_on(stream));
  };
  auto best = std::pair(cost(0), std::size_t{0});
  for (std::size_t index = 1; index < source.streams.size(); ++index)
    best = std::min(best, std::pair(cost(index), index));
  return *source.streams[best.second];
}

void Puller::grant_chunk(Source& source, Pull& pull, std::uint64_t usual_bytes, Time now) {
  Range& range = pull.ungranted.back();
  const std::uint64_t usual = std::min(
      usual_bytes, pull.is_postponed ? RepairLimit::least_bytes : source.repair.chunk_bytes());
  // A short last chunk would cost a round of its own.
  const bool last = range.size <= std::min(usual + usual / 2, window_.longest_chunk_bytes());
  const std::uint64_t size = last ? range.size : usual;

  PullStream& stream = choose_stream(source, pull.urgency, size);
  stream.laxest = stream.chunks.empty() ? pull.urgency : std::max(stream.laxest, pull.urgency);
  if (stream.chunks.empty()) {
    stream.quiet_ticks = 0;
    stream.first_chunk_due_since = now;
    active_.push_back(stream);
  }
  Chunk& chunk = stream.chunks.emplace_back();
  chunk.transfer = &pull;
  chunk.offset = range.offset;
  chunk.size = size;
  chunk.urgency = pull.urgency;
  window_.issue(chunk.flight, source.share, size, now);
  stream.outstanding_bytes += size;
  ++pull.users;
  source.ready_by_turn.unlink();
  source.last_grant = ++grants_;
  source.ticks_passed_over = 0;

  stream.grants.push_back({.type = wire::FrameType::grant,
                           .patient = static_cast<std::uint16_t>(window_.holding(source.share)),
                           .channel = rivals_of(source, chunk.urgency),
                           .tag = pull.origin + chunk.offset,
                           .id = pull.message_id,
                           .size = size,
                           .priority = pull.priority,
                           .extra = stream.chunks_done});
  stream.owes_receipt = false;
  flush_later(stream);

  range = {range.offset + size, range.size - size};
  if (last) pull.ungranted.pop_back();
  settle(pull);
}

}  // namespace landfall::protocol
