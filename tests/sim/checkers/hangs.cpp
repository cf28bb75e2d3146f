#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

bool is_readmitting(const Life& life, Rank rank) {
  return std::ranges::any_of(life.records, [&](const Record* record) {
    return record->kind == Record::Kind::readmit && record->peer() == rank && !record->done;
  });
}

/// Whether `peer` has been told that `life` is ready, and its application has not answered.
bool keeps_waiting(const Life& peer, const Life& life) {
  const auto notices = peer.notices_about(life.rank);
  const Notice* const last = notices.empty() ? nullptr : &notices.back();
  return peer.is_active() && last != nullptr && last->event.kind == PeerEvent::Kind::ready &&
         last->event.generation == life.generation && !is_readmitting(peer, life.rank);
}

}  // namespace

bool is_revoked(const History& history, const Record& record) {
  return std::ranges::any_of(history.revocations, [&](const Revocation& revocation) {
    return revocation.channel == record.channel &&
           history.are_in_session(*revocation.life, *record.life);
  });
}

const char* reason_to_end(const History& history, const Record& record) {
  const Life& life = *record.life;
  if (!life.is_active()) return "is pending in a process that has closed or been replaced";
  if (record.kind == Record::Kind::readmit) {
    const bool may_wait = keeps_waiting(history.peer_of(life, record.peer()), life);
    return may_wait ? nullptr : "waits for a peer that is not making it wait";
  }
  if (record.kind == Record::Kind::drain) {
    const bool may_wait = std::ranges::any_of(life.records, [&](const Record* before) {
      return (before->is_send() || before->is_receive()) && before->posted < record.posted &&
             !before->done;
    });
    return may_wait ? nullptr : "has nothing left to wait for";
  }
  if (is_revoked(history, record)) return "is on a revoked channel";

  bool one_remains = false;
  bool one_keeps_it_waiting = false;
  const std::vector<Rank> ranks = history.involved_in(record);
  for (const Rank rank : ranks) {
    const Life& peer = history.peer_of(life, rank);
    if (life.view_of(rank).state == PeerState::lost) return "names a lost peer";
    if (peer.closing) continue;
    const bool waits = keeps_waiting(peer, life) && life.generation > 0;
    if (!waits && !history.are_in_session(life, peer)) return "names a peer that has gone";
    one_remains = true;
    one_keeps_it_waiting |= waits;
  }
  if (!ranks.empty() && !one_remains) return "names only peers that have left";
  if (record.cancelled) return "was cancelled";
  if (record.offered) return record.is_send() ? "was offered" : "accepted an offer";
  if (!record.is_send() || one_keeps_it_waiting) return nullptr;

  const bool has_taker = std::ranges::any_of(
      history.peer_of(life, record.peer()).records,
      [&](const Record* taker) { return !taker->done && taker->covers(record); });
  return has_taker ? has_a_taker : nullptr;
}

void check_nothing_is_owed(const History& history, Verdict& verdict) {
  for (const Record& record : history.records) {
    if (record.done || record.life->crashed) continue;
    if (const char* const reason = reason_to_end(history, record)) {
      return verdict.require(false, "no_hang", record, reason);
    }
  }
  for (const Life& life : history.lives) {
    if (life.closing && !life.closed && !life.crashed) {
      verdict.add("no_hang", "{} is still closing", life.name());
    }
    if (!life.is_active() || !history.is_superseded(life, {})) continue;
    for (const Life& peer : history.lives) {
      if (history.accepts(life, peer) && peer.is_active() &&
          peer.view_of(life.rank).generation > life.generation) {
        verdict.add("told_when_replaced", "{} has not been told by {}", life.name(), peer.name());
      }
    }
  }
}

}  // namespace landfall::sim
