#include "tests/sim/checkers/stalls.hpp"

#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/checkers/faults.hpp"

namespace landfall::sim {
namespace {

constexpr Duration promise = 10s;

/// When a message last went the same way between the two.
Time last_progress(const Record& record) {
  Time last{};
  for (const Record* other : record.life->records) {
    if (other->kind == record.kind && other->succeeded() && other->result.peer == record.peer())
      last = std::max(last, other->done.time);
  }
  return last;
}

/// What the end of a fault lets through, such as an announcement, is progress too.
Time last_healing(const FaultIndex::Faults& faults, Time now) {
  Time last{};
  for (const Fault* fault : faults) {
    if (fault->end <= now) last = std::max(last, fault->end);
  }
  return last;
}

/// Since when some receive has been free for it, with no gap. One that has taken another sender's
/// message was free at least until that was sent.
Time first_awaited(const Record& send, const Life& receiver) {
  Time since = never;
  for (std::size_t left = receiver.records.size(); left > 0; --left) {
    const Record* const taker = receiver.records[left - 1];
    if (!taker->covers(send)) continue;
    const bool took_another =
        taker->succeeded() && taker->message != nullptr && taker->result.peer != send.life->rank;
    if (!took_another || taker->message->posted.time >= since) since = taker->posted.time;
  }
  return since;
}

}  // namespace

void StallWatch::look(History& history, Time now) {
  for (const Record& record : history.records) {
    const bool is_pending = !record.done && !record.life->crashed && record.peers.is_single() &&
                            !is_revoked(history, record);
    const char* const reason = is_pending ? reason_to_end(history, record) : nullptr;
    if (reason == nullptr) {
      owed_since_.erase(&record);
      continue;
    }
    const Time owed_since = owed_since_.emplace(&record, now).first->second;
    if (now - owed_since <= promise) continue;
    const FaultIndex faults(history);
    const Life& life = *record.life;
    const Life& peer = history.peer_of(life, record.peer());
    // A replacement that is still in `join` keeps its `readmit` waiting, and says so.
    if (record.kind == Record::Kind::readmit && peer.joined.time > now - promise) continue;
    const bool only_has_a_taker = std::string_view(reason) == has_a_taker;
    const Time awaited_since = only_has_a_taker ? first_awaited(record, peer) : Time{};
    const FaultIndex::Faults of_pair = faults.between(life, peer);
    for (const Fault* fault : of_pair) {
      const Time since = std::max({owed_since, awaited_since, last_progress(record), fault->start,
                                   last_healing(of_pair, now)});
      if (fault->end < now || fault->kind == Fault::Kind::stalled_writer ||
          faults.time_awake(life, since, now) <= history.scaled_for(life.rank, promise)) {
        continue;
      }
      history.first_stall = Stall{&record, reason, since};
      return;
    }
  }
}

}  // namespace landfall::sim
