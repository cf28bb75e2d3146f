#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/checkers/faults.hpp"
#include "tests/sim/checkers/reach.hpp"

namespace landfall::sim {
namespace {

using Kind = Fault::Kind;

constexpr Duration longest_hiccup = 5s;
/// Faults with less than this between them are one fault.
constexpr Duration recovery = 1s;
/// "At once" allows for a mover that has to let go of an earlier buffer.
constexpr Duration at_once = 500ms;

/// A send behind another may have nothing to say to its peer until that one is matched.
bool is_first_in_line(const Record& send) {
  return std::ranges::none_of(send.life->records, [&](const Record* other) {
    return other->is_send() && other->posted < send.posted && send.posted < other->done &&
           other->peer() == send.peer() && other->channel == send.channel &&
           other->tag() == send.tag();
  });
}

/// When `fault` began to keep `record` from ever succeeding without a detour, or never.
Time blocks_since(const FaultIndex::Faults& of_pair, const Fault& fault, const Record& record,
                  const Life& peer) {
  const Time posted = record.posted.time;
  if (fault.kind == Kind::pause) return fault.life == &peer ? fault.start : never;
  if (fault.kind == Kind::stalled_writer || fault.kind == Kind::calls) return never;
  if (fault.kind == Kind::cut && record.kind == Record::Kind::readmit) return fault.start;
  if (fault.kind != Kind::bulk_cut) {
    const bool is_new_send = record.is_send() && posted >= fault.start && is_first_in_line(record);
    // Handshakes may get through, and one that says "not yet" is reason enough to wait.
    const View view = peer.view_of(record.life->rank, record.posted);
    const bool is_admitted = view.is_live() && view.generation == record.life->generation;
    const bool is_in_the_way = fault.kind == Kind::cut || fault.to == peer.rank;
    return is_new_send && is_admitted && is_in_the_way ? fault.start : never;
  }
  const Record* const send = record.message;
  const bool is_pulled = send != nullptr && send->bytes > peer.eager_bytes &&
                         send->bytes <= record.bytes && posted >= fault.start;
  if (!is_pulled) return never;
  // Nothing is pulled until the announcement has got through.
  Time since = std::max(posted, send->posted.time);
  for (const Fault* other : of_pair) {
    if (other->kind != Kind::bulk_cut && other->start < since + error_deadline) {
      since = std::max(since, other->end);
    }
  }
  return since;
}

void check_deadline(const History& history, const FaultIndex& faults, Reach& reach,
                    const Record& record, Rank rank, Verdict& verdict) {
  const Life& life = *record.life;
  const auto require_by = [&](Time since, Duration allowed, Time fault_end, const char* rule) {
    if (since == never) return;
    if (allowed == error_deadline) allowed = history.scaled_for(life.rank, allowed);
    const Time start = std::max(since, record.posted.time);
    const Duration waited =
        faults.time_awake(life, start, std::min({record.done.time, life.crashed.time, fault_end}));
    if (waited <= std::min(allowed, verdict.longest_wait.duration)) return;
    const std::string text =
        fmt::format("{} was doomed by rank {} from {:.6f}, and ended at {:.6f}", record.describe(),
                    rank, seconds(start), seconds(record.done.time));
    if (waited > allowed) verdict.add(rule, "{}", text);
    if (waited > verdict.longest_wait.duration) verdict.longest_wait = {waited, text};
  };

  const View view = life.view_of(rank, record.posted);
  const bool is_readmit = record.kind == Record::Kind::readmit;
  if (!view.is_live() && !is_readmit) {
    if (view.state == PeerState::lost || record.peers.is_single()) {
      require_by(record.posted.time, at_once, never, "sticky_failure");
    }
    return;
  }
  // A readmission goes on to whichever process turns out to hold the rank.
  const Life& peer = history.peer_of(life, rank, is_readmit ? record.done : record.posted);
  Time known_since{};
  for (const auto& [at, event] : life.notices_about(rank)) {
    if (known_since == Time{} && peer.generation != view.generation &&
        event.generation == peer.generation) {
      known_since = at.time;
    }
  }
  if (record.peers.is_single() || !peer.closing) {
    require_by(std::max(known_since, std::min(peer.crashed.time, peer.closed.time)), error_deadline,
               never, "error_deadline");
    const FaultIndex::Faults of_pair = faults.between(life, peer);
    for (const Fault* fault : of_pair) {
      if (fault->kind == Kind::cut) {
        for (const auto& [start, end] : reach.partitions_during(*fault))
          require_by(start, error_deadline, end, "error_deadline");
      }
      const Time since = blocks_since(of_pair, *fault, record, peer);
      if (fault->kind == Kind::pause) {
        require_by(std::max(since, known_since), error_deadline, fault->end, "error_deadline");
      } else if (since != never) {
        for (const auto& [start, end] : reach.without_detour_during(*fault))
          require_by(std::max(since, start), error_deadline, end, "error_deadline");
      }
    }
  }
}

/// Whether the pair was kept apart, at about `time`, for longer than a hiccup.
bool was_long_disturbed(const FaultIndex& faults, const Life& life, const Life& peer, Time time) {
  Time since{};
  Time until{};
  for (const Fault* fault : faults.between(life, peer)) {
    if (fault->start >= time) break;
    if (fault->start > until + recovery) since = fault->start;
    until = std::max(until, fault->end);
  }
  return time <= until + longest_hiccup && until - since >= longest_hiccup;
}

bool could_have_missed_departure(const History& history, const Life& peer, Moment at) {
  const auto lasted = [&](const Fault& fault) {
    return fault.kind != Kind::stalled_writer && fault.kind != Kind::starved &&
           fault.start < at.time;
  };
  return std::ranges::any_of(history.faults, lasted) ||
         std::ranges::any_of(history.lives, [&](const Life& life) {
           // A process that was replaced before the peer began to close carried no news of that.
           return life.crashed < at ||
                  (life.generation > 0 && life.born < at && peer.closing < life.joined);
         });
}

/// When the session that `life` had with `rank` at that moment began.
Moment session_start(const Life& life, Rank rank, Moment at) {
  Moment start = life.born;
  for (const auto& [moment, event] : life.notices_about(rank)) {
    if (event.kind == PeerEvent::Kind::readmitted && moment < at) {
      start = moment;
    }
  }
  return start;
}

/// Whether it has long been kept from half of the ranks that have not closed.
bool lacks_a_majority(const History& history, const FaultIndex& faults, const Life& life,
                      Moment at) {
  int lead = 1;
  for (Rank rank = 0; rank < history.size; ++rank) {
    const Life& peer = history.peer_of(life, rank, at);
    if (rank == life.rank || peer.closing < at) continue;
    lead += peer.crashed < at || was_long_disturbed(faults, life, peer, at.time) ? -1 : 1;
  }
  return lead <= 0;
}

bool may_lose(const History& history, const FaultIndex& faults, const Reach& reach,
              const Life& life, const Life& peer, Moment at) {
  if (peer.crashed < at || history.is_superseded(peer, at) || history.is_superseded(life, at)) {
    return true;
  }
  if (history.needs_a_majority && lacks_a_majority(history, faults, life, at)) return true;
  // A survivor that hears no events will never readmit a replacement.
  if (!peer.has_handler && life.generation > peer.roster[life.rank]) return true;
  // The news that it left in good order can be lost with whoever carried it.
  if (peer.closing < at) return could_have_missed_departure(history, peer, at);
  // The peer gave up first, and is judged for that itself.
  const Moment start = session_start(life, peer.rank, at);
  if (peer.lost_between(life.rank, start, at, life.generation)) return true;
  const bool peer_gave_up_readmitting =
      std::ranges::any_of(peer.records, [&](const Record* record) {
        return record->kind == Record::Kind::readmit && record->peer() == life.rank &&
               start.time - recovery < record->done.time && record->done < at &&
               !record->succeeded();
      });
  if (reach.is_only_a_dead_link(life.rank, peer.rank, {at.time - 2 * error_deadline, at.time}))
    return false;
  return peer_gave_up_readmitting || was_long_disturbed(faults, life, peer, at.time);
}

/// However long the other application takes, "not yet" is not a loss.
void check_readmission(const History& history, const FaultIndex& faults, const Record& readmit,
                       Verdict& verdict) {
  if (readmit.kind != Record::Kind::readmit || readmit.code() != ErrorCode::peer_lost) return;
  const Life& life = *readmit.life;
  const auto explains = [&](const Life& peer) {
    return !peer.is_active(readmit.done) || history.is_superseded(peer, readmit.done) ||
           was_long_disturbed(faults, life, peer, readmit.done.time);
  };
  // It shares the deadline of an earlier one, unless the replacement has been in touch since.
  const Life& last = history.peer_of(life, readmit.peer(), readmit.done);
  const bool was_fenced = std::ranges::any_of(history.fences, [&](const Fence& fence) {
    return fence.survivor == &life && fence.replacement == &last && fence.at < readmit.done;
  });
  const bool is_explained = std::ranges::any_of(life.records, [&](const Record* first) {
    return first->kind == readmit.kind && first->peer() == readmit.peer() &&
           first->done.time == readmit.done.time && !was_fenced &&
           explains(history.peer_of(life, first->peer(), first->posted));
  });
  verdict.require(is_explained || explains(last) || history.is_superseded(life, readmit.done),
                  "healthy_pair", readmit, "failed, with nothing wrong with its peer");
}

}  // namespace

void check_timing(const History& history, Verdict& verdict) {
  if (const auto& stall = history.first_stall) {
    verdict.add("no_stall", "{} {} from {:.6f}, and ended {:.1f} s later",
                stall->record->describe(), stall->reason, seconds(stall->since),
                seconds(stall->record->done.time - stall->since));
  }
  const FaultIndex faults(history);
  Reach reach(history);
  for (const Record& record : history.records) {
    check_readmission(history, faults, record, verdict);
    if (record.done.time - record.posted.time <= at_once) continue;
    for (const Rank rank : history.involved_in(record)) {
      check_deadline(history, faults, reach, record, rank, verdict);
    }
  }
  for (const Life& life : history.lives) {
    for (const auto& [at, event] : life.notices) {
      if (event.kind != PeerEvent::Kind::lost) continue;
      const Life& peer = history.life_of(event.peer, event.generation);
      if (may_lose(history, faults, reach, life, peer, at)) continue;
      verdict.add("healthy_pair", "{} lost {} at {:.6f}: {}", life.name(), peer.name(),
                  seconds(at.time), event.cause);
    }
    const Time gone = std::min(life.closed.time, life.crashed.time);
    if (life.closing && faults.time_awake(life, life.closing.time, gone) >
                            history.scaled_for(life.rank, error_deadline)) {
      verdict.add("error_deadline", "{} took too long to close", life.name());
    }
  }
}

}  // namespace landfall::sim
