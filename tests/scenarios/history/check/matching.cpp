// Which request a cancel may end, and which request gets a message.
#include <algorithm>
#include <tuple>
#include <vector>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

// A process's records of one channel and tag lie in the order of their calls, so these functions
// compare their addresses.

struct Cancel {
  const Record* call;
  const Record* target;
  bool had_no_rival = false;
};

using Times = std::map<const Record*, i64>;

bool share_a_queue(const Record& one, const Record& other) {
  if (one.kind != other.kind) return false;
  if (one.kind == Kind::send) return one.peer == other.peer;
  if (one.kind == Kind::receive) return one.ranks == other.ranks && one.detail == other.detail;
  return &one == &other;
}

/// Whether the cancel names the request, or an earlier one of its queue while it was posted.
bool reaches(const Cancel& cancel, const Record& record) {
  return cancel.target <= &record && &record < cancel.call && share_a_queue(*cancel.target, record);
}

/// A cancel of a receive also takes each later one on its tag that shares a source with one that it
/// has taken. This notes when those were cancelled.
void note_taken_along(const Run& run, const Incarnation& process,
                      const std::vector<Cancel>& cancels, Times& taken_along) {
  const Record& any = *cancels.front().call;
  std::vector<const Record*> ended;
  for (const Request receive : run.receives.of({process.rank, any.channel, any.tag})) {
    if (receive.owner != &process) continue;
    if (!receive->completed() || receive->code == ErrorCode::cancelled) {
      ended.push_back(receive.record);
    }
  }
  std::vector<bool> is_noted(ended.size());  // Searching the map for each pair would take minutes.
  for (const auto [call, target, had_no_rival] : cancels) {
    auto later = std::ranges::lower_bound(ended, target);
    if (later == ended.end() || *later != target) continue;
    if (target->completed() && target->queued_at < call->called_at) continue;
    for (u64 sources = target->ranks; later != ended.end() && *later < call; ++later) {
      if (((*later)->ranks & sources) == 0) continue;
      sources |= (*later)->ranks;
      if (is_noted[later - ended.begin()]) continue;
      is_noted[later - ended.begin()] = true;
      taken_along.emplace(*later, call->called_at);
    }
  }
}

/// Whether its target was cancelled, and no other cancel had reached that by then.
bool had_no_rival(const Cancel& cancel, const std::vector<Cancel>& cancels) {
  const Record& target = *cancel.target;
  if (!target.ended_with(ErrorCode::cancelled)) return false;
  const auto is_rival = [&](const Cancel& other) { return reaches(other, target); };
  const auto came_in_time = [&](const Cancel& other) {
    return is_rival(other) && other.call->called_at < target.queued_at;
  };
  return std::ranges::find_if(cancels, is_rival)->call == cancel.call &&
         std::ranges::count_if(cancels, came_in_time) == 1;
}

/// A cancel from another queue counts only if it came too early to take `later` along as well.
bool surely_won(const Cancel& cancel, const Times& taken_along, const Record& later) {
  if (!cancel.had_no_rival) return false;
  const auto taken = taken_along.find(cancel.target);
  return taken == taken_along.end() || taken->second >= later.called_at;
}

/// Adds the earliest moment at which each cancelled request can have been cancelled.
void check_cancels(const Run& run, const Incarnation& process, Times& cancelled_at) {
  std::map<std::tuple<u32, u64>, std::vector<Cancel>> by_tag;
  for (const Record& record : process.records) {
    if (record.kind != Kind::cancel) continue;
    by_tag[{record.channel, record.tag}].push_back({&record, &process.records[record.refers_to]});
  }
  Times taken_along;
  for (auto& [tag, cancels] : by_tag) {
    note_taken_along(run, process, cancels, taken_along);
    for (Cancel& cancel : cancels) cancel.had_no_rival = had_no_rival(cancel, cancels);
  }

  for (const Record& record : process.records) {
    if (!record.is_transfer() && !record.is_handler()) continue;
    i64 earliest = taken_along.contains(&record) ? taken_along[&record] : never;
    const std::vector<Cancel>& cancels = by_tag[{record.channel, record.tag}];
    for (const Cancel& cancel : cancels) {
      if (!reaches(cancel, record)) continue;
      if (!cancel.target->succeeded()) earliest = std::min(earliest, cancel.call->called_at);
      if (cancel.target < &record && record.completed() &&
          surely_won(cancel, taken_along, record)) {
        rule("a cancel that wins takes the later ones", record.failed(),
             {{&process, cancel.target}, {&process, &record}, {&process, cancel.call}});
      }
    }
    if (!record.ended_with(ErrorCode::cancelled)) continue;
    rule("cancelled only by a cancel of it or an earlier one", earliest <= record.queued_at,
         {{&process, &record}});
    cancelled_at[&record] = earliest;
  }
}

struct Matching {
  const Run& run;
  const Pairs& pairs;
  Times cancelled_at{};
  /// For each receive, the latest `unmatched_until` of it and of the earlier ones on its tag.
  Times any_unmatched_until{};

  [[nodiscard]] bool is_paired(Request arrival) const { return pairs.contains(arrival.record); }

  /// Until when the request surely had no message. 0 if that is not known.
  [[nodiscard]] i64 unmatched_until(Request request) const {
    if (is_paired(request)) return pairs.at(request.record)->called_at;
    return cancelled_at.contains(request.record) ? cancelled_at.at(request.record) : 0;
  }

  void check_oldest_first(const std::vector<Request>& receives) const {
    struct Source {
      Request longest_open{};  ///< Of the earlier receives that name it.
      i64 open_until = 0;
      Request last_served{};
    };
    constexpr const char* oldest_first = "a message goes to the oldest receive";
    std::vector<Source> sources;
    const Incarnation* process = nullptr;
    for (const Request receive : receives) {
      if (std::exchange(process, receive.owner) != receive.owner) sources.assign(run.size, {});
      if (is_paired(receive)) {
        Source& source = sources[receive->peer];
        rule(oldest_first, source.open_until <= receive->queued_at, {receive, source.longest_open});
        if (source.longest_open && !source.longest_open->succeeded()) {
          rule("no message slips into the receive behind a cancelled one",
               source.open_until < receive->returned_at, {source.longest_open, receive});
        }
        if (source.last_served) {
          rule(oldest_first, source.last_served->queue_place < receive->queue_place,
               {source.last_served, receive});
        }
        source.last_served = receive;
      }
      const i64 until = unmatched_until(receive);
      for (u32 rank = 0; rank < run.size; ++rank) {
        if (!receive->names(rank) || until <= sources[rank].open_until) continue;
        sources[rank].open_until = until;
        sources[rank].longest_open = receive;
      }
    }
  }

  /// For a message that went to a subscription or an offer handler.
  void check_precedence(Request arrival) const {
    const Request send = pairs.at(arrival.record);
    const bool is_offer = arrival->kind == Kind::offer;
    const i64 taken_at = is_offer ? arrival->offered_at : arrival->queued_at;
    const auto was_waiting = [&](Request rival) {
      return rival.owner == arrival.owner && rival->returned_at < send->called_at &&
             unmatched_until(rival) > taken_at;
    };
    const u32 rank = arrival.owner->rank;
    Request passed_over;
    const auto receives = run.receives.of({rank, arrival->channel, arrival->tag});
    const auto first_open = std::ranges::partition_point(receives, [&](Request receive) {
      return any_unmatched_until.at(receive.record) <= taken_at;
    });
    for (const Request receive : std::span(first_open, receives.end())) {
      if (receive.owner == arrival.owner && receive->called_at > send->called_at) break;
      if (receive->names(arrival->peer) && receive.done_at() > taken_at && was_waiting(receive)) {
        passed_over = receive;
      }
    }
    for (const Request handler : run.handlers.of({rank, arrival->channel})) {
      if (is_offer && handler->kind == Kind::subscription && handler->tag == arrival->tag &&
          was_waiting(handler)) {
        passed_over = handler;
      }
    }
    rule("a posted receive first, then a subscription, then an offer handler", !passed_over,
         {arrival, send, passed_over});
  }
};

}  // namespace

void check_matching(const Run& run, const Pairs& pairs) {
  Matching matching{run, pairs};
  for (const auto& [id, process] : run.incarnations) {
    check_cancels(run, process, matching.cancelled_at);
  }
  for (const auto& [tag, receives] : run.receives) {
    matching.check_oldest_first(receives);
    for (i64 until = 0; const Request receive : receives) {
      until = std::max(until, matching.unmatched_until(receive));
      matching.any_unmatched_until[receive.record] = until;
    }
  }
  for (const auto& [stream, arrivals] : run.arrivals) {
    for (const Request arrival : arrivals) {
      if (arrival->kind != Kind::receive && matching.is_paired(arrival)) {
        matching.check_precedence(arrival);
      }
    }
  }
}

}  // namespace landfall::scenario::history
