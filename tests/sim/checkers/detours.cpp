// While a link is bad and a third rank could relay, a matched message must move or fail in time.

#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/checkers/faults.hpp"
#include "tests/sim/checkers/reach.hpp"

namespace landfall::sim {
namespace {

bool is_of_a_link(const Fault& fault) {
  return fault.life == nullptr && fault.kind != Fault::Kind::stalled_writer;
}

/// An earlier message on its tag may wait for the receiver's application, and is judged itself.
Time first_in_line_since(const Record& send) {
  Time since = send.posted.time;
  for (const Record* other : send.life->records) {
    if (other->is_send() && other->posted < send.posted && other->peer() == send.peer() &&
        other->channel == send.channel && other->tag() == send.tag()) {
      since = std::max(since, other->done.time);
    }
  }
  return since;
}

/// When operations like `record` succeeded with that peer, in order. Small messages may pass while
/// tiles do not, so only tiles count for a tile's receive.
std::vector<Time> moves_like(const Record& record, const Life& peer) {
  const bool is_pulled = record.is_receive() && record.message->bytes > peer.eager_bytes;
  std::vector<Time> moves;
  for (const Record* other : record.life->records) {
    if (other->kind == record.kind && other->succeeded() && other->result.peer == peer.rank &&
        (!is_pulled || other->message->bytes > peer.eager_bytes)) {
      moves.push_back(other->done.time);
    }
  }
  std::ranges::sort(moves);
  return moves;
}

/// From `since` on, `record` waited for nothing but the path to `peer`.
void check_movement(const History& history, const FaultIndex& faults, Reach& reach,
                    const Record& record, const Life& peer, Time since, Verdict& verdict) {
  const Life& life = *record.life;
  const Time until = std::min({record.done.time, life.crashed.time, peer.crashed.time});
  const Duration allowed = history.scaled_for(life.rank, error_deadline);
  if (since >= until || until - since <= allowed) return;
  std::vector<Time> moves = moves_like(record, peer);
  moves.push_back(until);
  for (const Fault* fault : faults.between(life, peer)) {
    if (!is_of_a_link(*fault)) continue;
    for (const auto& [start, end] : reach.with_detour_during(*fault)) {
      Time last = std::max(since, start);
      for (const Time move : moves) {
        const Time next = std::min({move, until, end});
        if (next <= last) continue;
        const Duration peer_asleep = next - last - faults.time_awake(peer, last, next);
        if (faults.time_awake(life, last, next) - peer_asleep > allowed) {
          return verdict.add("error_deadline",
                             "{} had a detour, and neither moved nor failed from {:.6f} to {:.6f}",
                             record.describe(), seconds(last), seconds(next));
        }
        last = next;
      }
    }
  }
}

}  // namespace

void check_detours(const History& history, Verdict& verdict) {
  if (!history.shows_progress) return;
  const FaultIndex faults(history);
  Reach reach(history);
  for (const Record& receive : history.records) {
    const Record* const send = receive.message;
    if (send == nullptr || send->life == receive.life) continue;
    if (send->done.time - send->posted.time <= error_deadline &&
        receive.done.time - send->posted.time <= error_deadline) {
      continue;
    }
    const Time since = std::max(receive.posted.time, first_in_line_since(*send));
    check_movement(history, faults, reach, receive, *send->life, since, verdict);
    check_movement(history, faults, reach, *send, *receive.life, std::max(since, receive.done.time),
                   verdict);
  }
}

}  // namespace landfall::sim
