#include "protocol/messaging/lookahead.hpp"

#include <bit>

#include "protocol/base/prefetch.hpp"

namespace landfall::protocol {
namespace {

/// A miss lasts about as long as the work for this many messages.
constexpr std::size_t steps_per_stage = 2;

/// Leaving a list writes to both neighbours.
void prefetch_neighbours(const Operation& operation) {
  for (const ListHook* hook : {&operation.by_age, &operation.by_peer}) {
    prefetch_line(hook->this_ptr()->prev_);
    prefetch_line(hook->this_ptr()->next_);
  }
}

/// Only the ends, which finds the pages. The copy itself streams through the rest.
void prefetch_buffer(const Operation& operation) {
  if (operation.pieces.empty() || operation.pieces.front().empty()) return;
  prefetch_line(&operation.pieces.front().front());
  __builtin_prefetch(&operation.pieces.front().back());
}

const Operation* receive_for(const auto& message) {
  const SourceBucket* const bucket = message.receives.find(message.key);
  return bucket == nullptr || bucket->posted.empty() ? nullptr : &bucket->posted.front();
}

/// Adding an entry and erasing one both walk all of its chain.
template <std::size_t place>
constexpr auto prefetch_entry = [](const auto& message) {
  message.receives.prefetch_entry(place);
  message.sends.prefetch_entry(place);
};

}  // namespace

template <typename... Stages>
void Lookahead::Scout::advance(auto find_next, Stages... stages) {
  constexpr std::size_t lead = steps_per_stage * (1 + sizeof...(stages));
  using Ring = decltype(sightings_)::value_type;
  static_assert(lead <= std::tuple_size_v<Ring>);
  Ring& sightings = sightings_ ? *sightings_ : sightings_.emplace(Ring{});
  do {
    if (found_ == steps_ && find_next(sightings[found_ % sightings.size()] = {})) ++found_;
    std::size_t index = steps_;  // It wraps for a stage that the first message has yet to reach.
    const auto take = [&](const auto& stage) {
      index -= steps_per_stage;
      if (index < found_) stage(sightings[index % sightings.size()]);
    };
    (take(stages), ...);
  } while (++steps_ <= lead);
}

void Lookahead::find_chain(Sighting& message) const {
  const Operation& operation = *message.operation;
  const Key key{operation.tag, operation.channel, operation.peer()};
  if (operation.kind == Operation::Kind::send) {
    message.sends = sends_.of(key.peer).prefetch_chain(key);
  } else {
    message.receives = receives_.of(key.peer).prefetch_chain(key);
  }
}

/// A lone message, with the acknowledgement that may follow it, has nothing to overlap with.
Lookahead::Frames::Frames(const Lookahead& lookahead, Rank peer, std::span<const std::byte> bytes)
    : Scout(lookahead),
      peer_(peer),
      bytes_(bytes),
      is_useful_(bytes.size() > wire::frame_length(bytes) + sizeof(wire::Frame)) {}

void Lookahead::Frames::step() {
  if (!is_useful_) return;
  const auto read_header = [this](Sighting& message) {
    using enum wire::FrameType;
    if (bytes_.size() < sizeof(wire::Frame)) return false;
    const auto frame = wire::load<wire::Frame>(bytes_);
    if (frame.type == eager || frame.type == announce || frame.type == bundled) {
      message.key = {frame.tag, frame.channel, peer_};
      message.receives = lookahead_.receives_.of(peer_).prefetch_chain(message.key);
    } else if (frame.type == confirm) {
      Operation::prefetch_slot(message.confirmed_id = frame.id);
    }
    bytes_ = bytes_.subspan(std::clamp(wire::frame_length(bytes_), sizeof frame, bytes_.size()));
    return true;
  };
  const auto find_send = [this](Sighting& message) {
    if (message.confirmed_id == 0) return message.receives.prefetch_entry(0);
    const Operation* const send = lookahead_.ledger_.find(message.confirmed_id);
    if (send == nullptr || send->kind != Operation::Kind::send || send->queue == nullptr) return;
    prefetch(send->queue);
    if (send->bundle != nullptr) return;
    message.operation = send;
    lookahead_.find_chain(message);
    prefetch_neighbours(*send);
  };
  const auto follow_chain = [](const Sighting& message) {
    message.receives.prefetch_entry(1);
    message.sends.prefetch_entry(0);
  };
  const auto find_receive = [](const Sighting& message) {
    if (const Operation* const receive = receive_for(message)) Operation::prefetch_slot(*receive);
  };
  // The frames since the last stage may have ended that receive, so it is looked up again.
  const auto find_buffer = [](const Sighting& message) {
    const Operation* const receive = receive_for(message);
    if (receive == nullptr) return;
    prefetch_buffer(*receive);
    prefetch_neighbours(*receive);
  };
  advance(read_header, find_send, follow_chain, find_receive, find_buffer);
}

void Lookahead::Posts::step(const Job& job) {
  if (!has_begun_ && job.next == nullptr) return;
  if (!std::exchange(has_begun_, true)) next_ = &job;
  const auto find_post = [this](Sighting& message) {
    if (next_ == nullptr) return false;
    message.operation = as_operation(*next_);
    if (message.operation != nullptr) Operation::prefetch_slot(*message.operation);
    next_ = next_->next;
    prefetch_line(next_);
    return true;
  };
  const auto find_chain = [this](Sighting& message) {
    if (message.operation != nullptr && message.operation->names_one_peer())
      lookahead_.find_chain(message);
  };
  advance(find_post, find_chain, prefetch_entry<0>, prefetch_entry<1>);
}

Lookahead::Members::Members(const Lookahead& lookahead, const Bundle& bundle, Bundle::Mask members)
    : Scout(lookahead),
      bundle_(bundle),
      left_(members & ~Bundle::Mask{0} >> (Bundle::most_members - bundle.members.size())) {
  step();
}

void Lookahead::Members::step() {
  const auto find_member = [this](Sighting& message) {
    for (; left_ != 0 && message.operation == nullptr; left_ &= left_ - 1)
      message.operation = bundle_.members[std::countr_zero(left_)];
    if (message.operation != nullptr) Operation::prefetch_slot(*message.operation);
    return message.operation != nullptr;
  };
  const auto find_entry = [this](Sighting& message) {
    const Operation& member = *message.operation;
    if (member.kind == Operation::Kind::send && member.queue != nullptr) prefetch(member.queue);
    if (member.bucket != nullptr) prefetch(member.bucket);
    lookahead_.find_chain(message);
    prefetch_neighbours(member);
  };
  advance(find_member, find_entry, prefetch_entry<0>, prefetch_entry<1>, prefetch_entry<2>);
}

}  // namespace landfall::protocol
