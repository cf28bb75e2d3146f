#include "tests/sim/checkers/history.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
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

void Life::add_notice(const Notice& notice) {
  notices.push_back(notice);
  notices_by_peer.resize(std::max<std::size_t>(notices_by_peer.size(), notice.event.peer + 1));
  notices_by_peer[notice.event.peer].push_back(notice);
}

View Life::view_of(Rank peer, Moment at) const {
  View view{roster[peer]};
  for (const auto& [moment, event] : notices_about(peer)) {
    if (peer == rank || !(moment < at)) continue;
    view = {event.generation, PeerState::lost};
    if (event.kind == PeerEvent::Kind::left) view.state = PeerState::left;
    if (event.kind == PeerEvent::Kind::readmitted) view.state = PeerState::live;
  }
  return view;
}

bool Life::lost_between(Rank peer, Moment from, Moment to,
                        std::optional<std::uint32_t> of_generation) const {
  return std::ranges::any_of(notices_about(peer), [&](const Notice& notice) {
    const PeerEvent& event = notice.event;
    return from < notice.at && notice.at < to &&
           event.generation == of_generation.value_or(event.generation) &&
           (event.kind == PeerEvent::Kind::lost || event.kind == PeerEvent::Kind::left);
  });
}

const Life* History::find_life(Rank rank, std::uint32_t generation) const {
  if (generation == 0) return rank < size ? &lives[rank] : nullptr;
  const auto found = std::find_if(first_replacement(), lives.end(), [&](const Life& life) {
    return life.rank == rank && life.generation == generation;
  });
  return found == lives.end() ? nullptr : &*found;
}

bool History::is_superseded(const Life& life, Moment at) const {
  return std::any_of(first_replacement(), lives.end(), [&](const Life& other) {
    return other.rank == life.rank && other.generation > life.generation && other.born < at;
  });
}

std::vector<Rank> History::involved_in(const Record& record) const {
  std::vector<Rank> ranks;
  if (!record.is_send() && !record.is_receive() && record.kind != Record::Kind::readmit)
    return ranks;
  if (record.message != nullptr) {  // A match narrows a receive to its sender.
    ranks.push_back(record.message->life->rank);
  } else if (record.peers.is_single()) {
    ranks.push_back(record.peer());
  } else {
    for (Rank rank = 0; rank < size; ++rank) {
      if (record.peers.contains(rank)) ranks.push_back(rank);
    }
  }
  std::erase(ranks, record.life->rank);
  return ranks;
}

}  // namespace landfall::sim
