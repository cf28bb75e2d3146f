#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

void check_transfer(const History& history, const Record& send, const Record& receive,
                    Verdict& verdict) {
  const Life& sender = *send.life;
  const Life& receiver = *receive.life;
  verdict.require(&history.peer_of(sender, receiver.rank, send.posted) == &receiver &&
                      &history.peer_of(receiver, sender.rank, receive.posted) == &sender,
                  "right_incarnation", receive, "joins two processes that did not mean each other");
  verdict.require(!receiver.lost_between(sender.rank, send.posted, receive.done, sender.generation),
                  "fresh_session", receive, "took a message left over from an ended session");
  verdict.require(!receiver.lost_between(sender.rank, receive.posted, receive.done),
                  "fresh_session", receive, "outlived its session");
  verdict.require(sender.view_of(receiver.rank, send.posted).is_live(), "sticky_failure", send,
                  "reached a peer that had not been readmitted");
}

void check_notice(const History& history, const Life& life, const Notice& notice,
                  Verdict& verdict) {
  const PeerEvent& event = notice.event;
  const View before = life.view_of(event.peer, notice.at);
  const auto has_asked = [&](const Life& asker, Rank rank) {
    return std::ranges::any_of(asker.records, [&](const Record* record) {
      return record->kind == Record::Kind::readmit && record->peer() == rank &&
             record->posted < notice.at && (&asker != &life || notice.at < record->done);
    });
  };
  const Life& peer = history.life_of(event.peer, event.generation);
  bool is_sound = event.generation >= before.generation;
  if (event.kind == PeerEvent::Kind::lost) {
    is_sound &= before.is_live();
  } else if (event.kind == PeerEvent::Kind::left) {
    is_sound &= before.is_live() && peer.closing < notice.at;
  } else if (event.kind == PeerEvent::Kind::ready) {
    is_sound &= !before.is_live() && (peer.generation > 0 || has_asked(peer, life.rank));
  } else if (event.kind == PeerEvent::Kind::readmitted) {
    // A replacement asks by joining, and a process cannot lose a peer that it never knew.
    const bool is_new = peer.generation > life.roster[peer.rank];
    is_sound &= has_asked(life, peer.rank) && (is_new || has_asked(peer, life.rank));
  } else {
    is_sound = history.is_superseded(life, notice.at);
  }
  if (is_sound) return;
  verdict.add("true_events", "{} was told something untrue of {} at {:.6f}", life.name(),
              peer.name(), seconds(notice.at.time));
}

}  // namespace

void check_members(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    for (const Notice& notice : life.notices) {
      if (history.find_life(notice.event.peer, notice.event.generation) != nullptr) continue;
      verdict.add("members_only", "{} believed a stranger", life.name());
    }
  }
}

void check_sessions(const History& history, Verdict& verdict) {
  for (const Record& record : history.records) {
    if (!record.is_receive() || !record.succeeded() || record.message == nullptr) continue;
    check_transfer(history, *record.message, record, verdict);
    if (!record.is_posted_receive()) continue;
    for (const Notice& notice : record.life->notices) {
      const Rank rank = notice.event.peer;
      verdict.require(!record.peers.contains(rank) ||
                          record.life->view_of(rank, record.posted).state != PeerState::lost,
                      "sticky_failure", record, "succeeded although it named a lost peer");
    }
  }
  for (const Life& life : history.lives) {
    for (const Notice& notice : life.notices) check_notice(history, life, notice, verdict);
  }
}

}  // namespace landfall::sim
