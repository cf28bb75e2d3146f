#include <algorithm>
#include <set>

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

void check_receive(const Record& receive, Verdict& verdict) {
  const Record* const send = receive.message;
  if (receive.succeeded()) {
    if (send == nullptr) return verdict.require(false, "right_message", receive, "got no message");
    const Completion& result = receive.result;
    verdict.require(receive.covers(*send) && result.peer == send->life->rank &&
                        result.tag == send->tag() && result.size == send->bytes,
                    "right_message", receive, "took a message that was not for it");
    verdict.require(receive.holds_message, "right_bytes", receive, "holds the wrong bytes");
    verdict.require(receive.written_bytes <= send->bytes, "right_bytes", receive,
                    "was written past its message");
    verdict.require(!send->done || send->result.delivery != Delivery::not_delivered,
                    "not_delivered", *send, "was called undelivered, and was received");
  } else if (receive.code() == ErrorCode::too_large) {
    verdict.require(receive.written_bytes == 0, "too_large", receive, "was written to");
  }
}

bool names_both_sizes(const Record& failed, const Record& send, const Record& receive) {
  const auto names = [&](std::uint64_t bytes) {
    return failed.result.error.message.find(fmt::format(" {}", bytes)) != std::string::npos;
  };
  return send.bytes > receive.bytes && names(send.bytes) && names(receive.bytes);
}

bool was_too_large(const History& history, const Record& failed) {
  if (failed.is_receive()) {
    return failed.message != nullptr && names_both_sizes(failed, *failed.message, failed);
  }
  return std::ranges::any_of(history.records, [&](const Record& taker) {
    return (taker.message == &failed ||
            (taker.kind == Record::Kind::subscription && taker.covers(failed))) &&
           names_both_sizes(failed, failed, taker);
  });
}

bool share_a_peer(const Record& one, const Record& other) {
  return one.peers.is_any() || std::ranges::any_of(one.peers.ranks(), [&](Rank rank) {
           return other.peers.contains(rank);
         });
}

/// A cancel spreads from `first` to each later operation on its tag that shares a peer with one
/// that it has taken.
bool is_taken_with(const Record& first, const Record& failed) {
  std::vector<const Record*> taken;
  for (const Record* later : failed.life->records) {
    if (later->kind != first.kind || later->channel != first.channel || later->tag() != first.tag())
      continue;
    const bool is_reached = later == &first || std::ranges::any_of(taken, [&](const Record* each) {
                              return share_a_peer(*each, *later);
                            });
    if (later == &failed) return is_reached;
    const bool went_with_it =
        !later->done || (later->code() == ErrorCode::cancelled && first.cancelled < later->done);
    if (later == &first || (is_reached && went_with_it)) taken.push_back(later);
  }
  return false;
}

bool was_cancelled(const Record& failed) {
  return std::ranges::any_of(failed.life->records, [&](const Record* first) {
    return first->cancelled < failed.done && failed.posted < first->cancelled &&
           is_taken_with(*first, failed);
  });
}

/// A receive from several fails when one is lost, or when none but this rank remains.
bool has_lost_a_peer(const History& history, const Record& failed) {
  const Life& life = *failed.life;
  const Moment since = failed.is_receive() && failed.offered ? failed.offered : failed.posted;
  const auto has_gone = [&](Rank rank) {
    return !life.view_of(rank, since).is_live() || life.lost_between(rank, since, failed.done);
  };
  const std::vector<Rank> ranks = history.involved_in(failed);
  return failed.code() == ErrorCode::peer_lost
             ? std::ranges::any_of(ranks, has_gone)
             : !ranks.empty() && std::ranges::all_of(ranks, has_gone);
}

bool was_revoked(const History& history, const Record& failed) {
  std::set<ChannelId> channels;
  for (const Revocation& revocation : history.revocations) {
    if (revocation.at < failed.done) channels.insert(revocation.channel);
  }
  return channels.contains(failed.channel) || channels.size() >= history.max_revoked_channels;
}

bool is_explained(const History& history, const Record& failed) {
  switch (failed.code()) {
    case ErrorCode::peer_lost:
    case ErrorCode::peer_left:
      return has_lost_a_peer(history, failed);
    case ErrorCode::replaced:
      return failed.life->told_replaced < failed.done || failed.life->closing < failed.done;
    case ErrorCode::too_large:
      return was_too_large(history, failed);
    case ErrorCode::rejected:
      return failed.rejected < failed.done;
    case ErrorCode::cancelled:
      return was_cancelled(failed);
    case ErrorCode::revoked:
      return was_revoked(history, failed);
    case ErrorCode::closed:
      return failed.life->closing < failed.done;
    default:
      return false;
  }
}

}  // namespace

void check_delivery(const History& history, Verdict& verdict) {
  std::vector<const Record*> taker_of(history.records.size());
  for (const Record& record : history.records) {
    verdict.require(record.done || record.life->crashed, "one_completion", record,
                    "never completed");
    if (record.done && !record.succeeded() && !is_explained(history, record)) {
      verdict.add("explained_outcome", "{} had no reason for \"{}\"", record.describe(),
                  record.result.error.message);
    }
    if (!record.is_receive() || !record.done) continue;
    check_receive(record, verdict);
    if (record.message == nullptr || !record.succeeded()) continue;
    verdict.require(std::exchange(taker_of[record.message->number], &record) == nullptr,
                    "at_most_once", *record.message, "was received twice");
  }
  for (const Record& send : history.records) {
    if (!send.is_send() || !send.done) continue;
    const Record* const receive = taker_of[send.number];
    verdict.require(!send.succeeded() || (receive != nullptr && receive->done < send.done),
                    "no_false_success", send, "succeeded before any receive had");
    verdict.require(send.succeeded() == (send.result.delivery == Delivery::delivered),
                    "not_delivered", send, "contradicts itself");
  }
}

}  // namespace landfall::sim
