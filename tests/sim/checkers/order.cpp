#include <algorithm>
#include <map>

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

using Line = std::vector<const Record*>;

/// The first receive that each send was matched with, by the send's number.
Line matches_in(const History& history) {
  Line matches(history.records.size());
  for (const Record& record : history.records) {
    if (record.message != nullptr && matches[record.message->number] == nullptr) {
      matches[record.message->number] = &record;
    }
  }
  return matches;
}

void check_cancel(const Record& first, const Record& later, Verdict& verdict) {
  const bool won = first.done && first.code() == ErrorCode::cancelled;
  if (!won || !first.cancelled || !(later.posted < first.cancelled)) return;
  // An earlier cancel may have taken `first` before `later` was posted.
  const bool won_by_itself = std::ranges::none_of(first.life->records, [&](const Record* other) {
    return other->posted < first.posted && other->cancelled < first.done &&
           first.posted < other->cancelled && other->tag() == first.tag();
  });
  verdict.require(!won_by_itself || !later.succeeded(), "cancel_takes_later_ones", later,
                  "took the place of a cancelled one");
}

/// Whether the receiver may have passed over `send` without delivering it.
bool may_be_skipped(const Record& send, const Record& later, const Line& matches) {
  const Life& sender = *send.life;
  if (!sender.view_of(send.peer(), send.posted).is_live() ||
      sender.lost_between(send.peer(), send.posted, later.posted) || send.rejected) {
    return true;
  }
  const Record* const match = matches[send.number];
  if (match != nullptr) return match->done && match->code() == ErrorCode::too_large;
  // A subscription leaves no record of what was too large for it, and the sender may not hear.
  const Life& receiver = *matches[later.number]->life;
  return std::ranges::any_of(receiver.records,
                             [&](const Record* taker) {
                               return taker->kind == Record::Kind::subscription &&
                                      taker->covers(send) && taker->bytes < send.bytes;
                             }) ||
         std::ranges::any_of(sender.records, [&](const Record* first) {
           return first->is_send() && first->cancelled && send.posted < first->cancelled &&
                  !(send.posted < first->posted) && first->peer() == send.peer() &&
                  first->tag() == send.tag();
         });
}

void check_sends(const Record& first, const Record& later, const Line& matches, Verdict& verdict) {
  check_cancel(first, later, verdict);
  const auto is_cancelled = [](const Record& send) { return send.code() == ErrorCode::cancelled; };
  // Only a cancelled send leaves the line.
  verdict.require(!(later.done < first.done) || is_cancelled(later) || is_cancelled(first) ||
                      (!first.done && first.life->crashed),
                  "send_order", later, "completed ahead of an earlier send");

  const Record* const receive = matches[later.number];
  if (receive == nullptr || !receive->succeeded()) return;
  const Record* const before = matches[first.number];
  if (before != nullptr && before->succeeded()) {
    verdict.require(before->life != receive->life || before->done < receive->done, "receive_order",
                    *receive, "completed ahead of an earlier message");
  } else {
    verdict.require(may_be_skipped(first, later, matches), "no_gap", first,
                    "was passed over for a later message");
  }
}

void check_receives(const Record& first, const Record& later, Verdict& verdict) {
  const bool could_take_its_place = std::ranges::equal(first.peers.ranks(), later.peers.ranks()) ||
                                    (later.message != nullptr && first.covers(*later.message));
  if (could_take_its_place && later.is_posted_receive()) {
    check_cancel(first, later, verdict);
  }
  if (!later.succeeded() || later.message == nullptr || !first.covers(*later.message)) return;
  const Record& message = *later.message;
  if (first.message != nullptr && later.is_posted_receive()) {
    verdict.require(first.message->life != message.life || first.message->posted < message.posted ||
                        !first.succeeded(),
                    "matching_order", later, "took a message ahead of an earlier receive");
  } else if (first.message == nullptr && first.done && first.posted < message.posted) {
    // It waited all along, unless it had been cancelled or had failed.
    verdict.require(first.done.time < later.done.time + 1s, "matching_order", later,
                    "took a message that an earlier receive was waiting for");
  }
}

void check_drain(const Record& drain, Verdict& verdict) {
  for (const Record* before : drain.life->records) {
    if (!(before->is_send() || before->is_receive()) || !(before->posted < drain.posted)) continue;
    verdict.require(!(drain.done < before->done), "drain", *before, "outlasted a later drain");
  }
}

}  // namespace

void check_order(const History& history, Verdict& verdict) {
  const Line matches = matches_in(history);
  for (const Life& life : history.lives) {
    std::map<std::tuple<Rank, ChannelId, Tag>, Line> sends;
    std::map<std::tuple<ChannelId, Tag>, Line> receives;
    for (const Record* record : life.records) {
      if (record->is_send()) {
        Line& line = sends[{record->peer(), record->channel, record->tag()}];
        for (const Record* first : line) check_sends(*first, *record, matches, verdict);
        line.push_back(record);
      } else if (record->is_receive()) {
        Line& line = receives[{record->channel, record->tag()}];
        for (const Record* first : line) check_receives(*first, *record, verdict);
        if (record->is_posted_receive()) line.push_back(record);
      } else if (record->kind == Record::Kind::drain) {
        check_drain(*record, verdict);
      }
    }
  }
}

}  // namespace landfall::sim
