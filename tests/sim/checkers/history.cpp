#include "tests/sim/checkers/history.hpp"

#include <algorithm>

namespace landfall::sim {

bool Record::covers(const Record& send) const {
  return (kind == Kind::receive || kind == Kind::subscription || kind == Kind::offer_handler) &&
         life->rank == send.peer() && peers.contains(send.life->rank) && channel == send.channel &&
         tags.first <= send.tag() && send.tag() <= tags.last;
}

std::string Record::describe() const {
  constexpr std::array kinds{"send",          "receive", "subscription",
                             "offer handler", "readmit", "drain"};
  return fmt::format("{}: op {} ({} [{}], tag {}/{}, {} B)", life->name(), number,
                     kinds[static_cast<std::size_t>(kind)], fmt::join(peers.ranks(), " "), channel,
                     tag(), bytes);
}

View Life::view_of(Rank peer, Moment at) const {
  View view{roster[peer]};
  for (const auto& [moment, event] : notices) {
    if (event.peer != peer || peer == rank || !(moment < at)) continue;
    view = {event.generation, PeerState::lost};
    if (event.kind == PeerEvent::Kind::left) view.state = PeerState::left;
    if (event.kind == PeerEvent::Kind::readmitted) view.state = PeerState::live;
  }
  return view;
}

bool Life::lost_between(Rank peer, Moment from, Moment to,
                        std::optional<std::uint32_t> of_generation) const {
  return std::ranges::any_of(notices, [&](const Notice& notice) {
    const PeerEvent& event = notice.event;
    return event.peer == peer && from < notice.at && notice.at < to &&
           event.generation == of_generation.value_or(event.generation) &&
           (event.kind == PeerEvent::Kind::lost || event.kind == PeerEvent::Kind::left);
  });
}

const Life* History::find_life(Rank rank, std::uint32_t generation) const {
  const auto found = std::ranges::find_if(
      lives, [&](const Life& life) { return life.rank == rank && life.generation == generation; });
  return found == lives.end() ? nullptr : &*found;
}

bool History::is_superseded(const Life& life, Moment at) const {
  return std::ranges::any_of(lives, [&](const Life& other) {
    return other.rank == life.rank && other.generation > life.generation && other.born < at;
  });
}

std::vector<Rank> History::involved_in(const Record& record) const {
  std::vector<Rank> ranks;
  if (!record.is_send() && !record.is_receive() && record.kind != Record::Kind::readmit)
    return ranks;
  for (Rank rank = 0; rank < size; ++rank) {
    // A match narrows a receive to its sender.
    const bool involved = record.message != nullptr ? record.message->life->rank == rank
                                                    : record.peers.contains(rank);
    if (involved && rank != record.life->rank) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace landfall::sim
