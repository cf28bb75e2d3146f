#include "protocol/health/gossip.hpp"

#include <algorithm>
#include <bit>

#include "protocol/base/shared_state.hpp"

namespace landfall::protocol {
namespace {

using wire::Age;
using wire::FrameType;

constexpr Rank ages_in_a_frame = 4096;
constexpr std::size_t members_in_a_frame = 256;
constexpr std::size_t most_unechoed_stamps = 64;

std::uint64_t in_ns(Duration duration) { return std::chrono::nanoseconds(duration).count(); }

/// It stops at 49 days.
std::uint32_t in_ms(Duration timeout) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(timeout / 1ms, UINT32_MAX));
}

/// Ages round up, so that a proof which goes round in a circle only ever gets older.
Age age_of(Time proof, Time now) {
  return static_cast<Age>(
      proof == Time{} ? wire::no_proof
                      : std::min<std::uint64_t>(in_ns(now - proof) / wire::age_unit.count() + 1,
                                                wire::no_proof));
}

/// The ranks that have left according to `ages`, and not according to `known`.
std::vector<Rank> new_departures(Rank first, std::span<const Age> ages,
                                 std::span<const Age> known) {
  using Word = std::uint64_t;
  constexpr Rank ages_in_a_word = sizeof(Word) / sizeof(Age);
  constexpr Word marks = wire::has_left * Word{0x1'0001'0001'0001};
  std::vector<Rank> departed;
  for (Rank at = 0; at < ages.size(); at += ages_in_a_word) {
    Word news = wire::load<Word>(std::as_bytes(ages.subspan(at))) & marks &
                ~wire::load<Word>(std::as_bytes(known.subspan(at)));
    for (; news != 0; news &= news - 1)
      departed.push_back(first + at + std::countr_zero(news) / 16);
  }
  return departed;
}

}  // namespace

bool Gossip::write(Conversation& conversation, Time now, wire::FrameWriter& writer) const {
  if (conversation.roster_told < roster_.changes()) {
    write_members(conversation, writer);
    return true;
  }
  // A long list of revocations must not hold up the heartbeats, so they take turns.
  if (conversation.revocations_told < revocations_.size()) {
    revocations_.write(revocations_.next_frame(conversation.revocations_told), writer);
    if (conversation.revocations_told == revocations_.size()) conversation.owes_heartbeat = true;
  }
  if (std::exchange(conversation.owes_heartbeat, false)) write_heartbeat(conversation, now, writer);
  return !writer.bytes().empty();
}

void Gossip::write_members(Conversation& conversation, wire::FrameWriter& writer) const {
  std::vector<wire::Member> members;
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    if (roster_.changed_at(rank) > conversation.roster_told) members.push_back(roster_[rank]);
  }
  std::ranges::sort(members, {}, [this](auto& member) { return roster_.changed_at(member.rank); });
  members.resize(std::min(members.size(), members_in_a_frame));
  conversation.roster_told = roster_.changed_at(members.back().rank);
  const auto bytes = std::as_bytes(std::span(members));
  writer.add({.type = FrameType::members, .size = bytes.size()}, bytes);
}

void Gossip::write_heartbeat(Conversation& conversation, Time now,
                             wire::FrameWriter& writer) const {
  const Time stamp = conversation.last_stamp = std::max(now, conversation.last_stamp + 1ns);
  if (conversation.unechoed_stamps.size() < most_unechoed_stamps)
    conversation.unechoed_stamps.push_back(stamp);
  if (conversation.version_told < version_ &&
      conversation.revocations_told == revocations_.size()) {
    conversation.version_told = version_;
    conversation.version_told_at = stamp;
  }
  const Rank self = roster_.self().rank;
  const bool is_closing = roster_.has_left(self);
  if (is_closing) conversation.departure_told_at = std::min(conversation.departure_told_at, stamp);
  wire::Heartbeat heartbeat{.stamp_ns = in_ns(stamp.time_since_epoch()),
                            .echo_ns = conversation.their_stamp,
                            .held_ns = in_ns(now - conversation.their_stamp_read_at),
                            .wants_reply = std::exchange(conversation.wants_reply, false) ? 1U : 0U,
                            .shortest_timeout_ms = in_ms(shortest_timeout_),
                            .longest_timeout_ms = in_ms(longest_timeout_)};
  std::array<Age, ages_in_a_frame> ages;
  for (; heartbeat.first_rank < roster_.size(); heartbeat.first_rank += ages_in_a_frame) {
    const Rank count = std::min(roster_.size() - heartbeat.first_rank, ages_in_a_frame);
    const Rank first = heartbeat.first_rank;
    std::ranges::copy(roster_.marks().subspan(first, Proofs::padded(count)), ages.begin());
    proofs_.write(first, std::span(ages).first(Proofs::padded(count)), now);
    if (self - first < count)
      ages[self - first] = age_of(std::min(running_until_, now), now) | roster_.marks()[self];
    const std::array pieces{wire::writable_bytes_of(heartbeat),
                            std::as_writable_bytes(std::span(ages).first(count))};
    writer.add_gathered({.type = FrameType::heartbeat, .size = sizeof heartbeat + pieces[1].size()},
                        pieces);
  }
}

bool Gossip::read(Conversation& conversation, const wire::Frame& frame,
                  std::span<const std::byte> payload, Time now) {
  if (frame.type == FrameType::heartbeat) return read_heartbeat(conversation, payload, now);
  if (frame.type == FrameType::members) return read_members(conversation, payload);
  return frame.type == FrameType::revoke &&
         RevocationLog::parse(frame, payload, [this](const Revocation& revocation) {
           listener_.handle_revocation(revocation);
         });
}

bool Gossip::read_members(Conversation& conversation, std::span<const std::byte> payload) {
  if (payload.size() % sizeof(wire::Member) != 0) return false;
  for (; !payload.empty(); payload = payload.subspan(sizeof(wire::Member))) {
    const auto member = wire::load<wire::Member>(payload);
    if (member.rank >= roster_.size()) return false;
    conversation.replacements[member.rank] = member.life;
    listener_.handle_member(member);
  }
  return true;
}

bool Gossip::means_the_same(const Conversation& conversation, Rank rank) const {
  const auto found = conversation.replacements.find(rank);
  return found != conversation.replacements.end() && found->second == roster_[rank].life;
}

void Gossip::read_ages(const Conversation& conversation, Rank first,
                       std::span<const std::byte> payload, Time dated) {
  const Rank count = payload.size() / sizeof(Age);
  std::array<Age, ages_in_a_frame> room;
  const std::span ages = std::span(room).first(Proofs::padded(count));
  std::ranges::fill(ages.subspan(count), wire::no_proof);
  std::memcpy(ages.data(), payload.data(), payload.size());
  if (const Rank self = roster_.self().rank; self - first < count)
    ages[self - first] = wire::no_proof;
  for (const Rank rank : roster_.replaced()) {
    if (rank - first < count && !means_the_same(conversation, rank))
      ages[rank - first] = wire::no_proof;
  }
  static_assert(max_ranks - 1 <= std::numeric_limits<Proofs::Label>::max());
  if (dated != Time{})
    proofs_.merge(first, ages, dated, static_cast<Proofs::Label>(conversation.peer));

  const std::vector<Rank> departed = new_departures(first, ages, roster_.marks().subspan(first));
  if (!departed.empty()) listener_.handle_departures(departed);
}

bool Gossip::read_heartbeat(Conversation& conversation, std::span<const std::byte> payload,
                            Time now) {
  if (payload.size() < sizeof(wire::Heartbeat) || payload.size() % sizeof(Age) != 0) return false;
  const auto heartbeat = wire::load<wire::Heartbeat>(payload);
  payload = payload.subspan(sizeof heartbeat);
  const std::uint64_t end = heartbeat.first_rank + payload.size() / sizeof(Age);
  if (end > roster_.size() || payload.empty() || end - heartbeat.first_rank > ages_in_a_frame ||
      heartbeat.first_rank % ages_in_a_frame != 0 ||
      heartbeat.echo_ns > in_ns(conversation.last_stamp.time_since_epoch())) {
    return false;
  }

  // It was written no earlier than this, since the stamp was read no earlier than it was sent.
  const Time echoed{std::chrono::nanoseconds(heartbeat.echo_ns)};
  const Time written =
      heartbeat.echo_ns == 0
          ? conversation.greeted_at
          : echoed + std::chrono::nanoseconds(
                         std::min(heartbeat.held_ns, in_ns(std::max(now - echoed, Duration{}))));
  std::vector<Time>& unechoed = conversation.unechoed_stamps;
  unechoed.erase(unechoed.begin(), std::ranges::upper_bound(unechoed, echoed));
  // A peer that is heard but hears nothing is cut off too, so its word must not count for long.
  // That holds for a reader which was stopped too, since `Endings` relies on it.
  const Time asked = heartbeat.echo_ns == 0 ? written : echoed;
  const Time dated = std::min({written, unechoed.empty() ? written : unechoed.front(),
                               asked + longest_hold(longest_timeout_)});
  read_ages(conversation, heartbeat.first_rank, payload, dated);
  if (end < roster_.size()) return true;

  shortest_timeout_ = std::min<Duration>(1ms * heartbeat.shortest_timeout_ms, shortest_timeout_);
  longest_timeout_ = std::max<Duration>(1ms * heartbeat.longest_timeout_ms, longest_timeout_);
  conversation.their_stamp = heartbeat.stamp_ns;
  conversation.their_stamp_read_at = now;
  conversation.echoed = echoed;
  if (echoed >= conversation.version_told_at)
    conversation.version_echoed = conversation.version_told;
  listener_.handle_heartbeat(conversation.peer);
  if (heartbeat.wants_reply != 0) conversation.owes_heartbeat = true;
  if (heartbeat.echo_ns != 0) listener_.handle_round_trip(conversation.peer, echoed, now - written);
  return true;
}

}  // namespace landfall::protocol
