// Rules for each request by itself: that it completes once, in time, and for a true reason.
#include <algorithm>
#include <vector>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

void check_callback(const Run& run, Request request) {
  const Incarnation& process = *request.owner;
  const bool is_cut_short = !request->completed() && process.header->finished_at == 0;
  rule("exactly one completion, never inside the post",
       (request->completions == 1 || is_cut_short) && !request->has(ran_inside_post), {request});
  if (request->kind == Kind::message) {
    rule("a subscription keeps to its limits", !request->has(over_limit), {request});
  }
  if (request->is(Kind::message, Kind::offer) || request->is_handler()) {
    rule("ended comes after the handler's last return", !request->has(ran_after_end), {request});
  }
  if (request->kind == Kind::readmit) {
    const i64 took = request.done_at() - request->called_at -
                     run.paused(process, request->called_at, request.done_at());
    rule("readmit ends", took < 2 * run.error_limit + 2 * second, {request});
  }
}

u64 ranks_involved_in(Request request) {
  if (request->kind == Kind::send) {
    return request->has(invalid_on_purpose) ? 0 : 1ULL << request->peer;
  }
  if (request->kind == Kind::receive && request->ended_with(ErrorCode::ok, ErrorCode::too_large)) {
    return 1ULL << request->peer;
  }
  return request->is(Kind::receive, Kind::offer) || request->is_collective() ? request->ranks : 0;
}

/// Whatever involves a peer that is dead, stopped or cut off for long enough has failed in time.
void check_error_deadline(const Run& run, Request request) {
  const Incarnation& process = *request.owner;
  const u64 involved = ranks_involved_in(request);
  for (const Fault& fault : run.faults) {
    if (request.done_at() < fault.began_at || request->called_at > fault.ended_at) continue;
    if (fault.kind != "kill" && fault.kind != "pause" && fault.kind != "cut") continue;
    if (!run.is_hard(fault) || run.has_detour(fault)) continue;
    const i64 from = std::max(fault.began_at, request->called_at);
    const i64 to = std::min(request.done_at(), fault.ended_at);
    for (u32 peer = 0; peer < run.size; ++peer) {
      if (peer == process.rank || (involved >> peer & 1) == 0) continue;
      const bool is_hit = fault.incarnation != 0
                              ? run.incarnations.at(fault.incarnation).rank == peer
                              : run.separates(fault, process.rank, peer);
      if (!is_hit) continue;
      rule(request->is_collective() ? "a collective fails within 10 s" : "an error within 10 s",
           to - from - run.paused(process, from, to) <= run.error_limit, {request},
           fmt::format("{} at {}", fault.kind, fault.began_at / 1e9));
    }
  }
}

void check_against_revoke(const Run& run, Request request, Request revoke) {
  const Incarnation& process = *request.owner;
  const Incarnation& revoker = *revoke.owner;
  const bool is_alone = request->is_collective() && request->ranks == 1ULL << process.rank;
  if (&revoker == &process && revoke->returned_at < request->called_at && request->completed() &&
      !is_alone) {
    rule("after revoke, the rank's own posts fail", request->failed(), {revoke, request});
  }
  const i64 to = request.done_at();
  const auto is_in_the_way = [&](const Fault& fault) {
    return fault.ended_at + run.error_limit > revoke->called_at && fault.began_at < to &&
           run.is_hard(fault) &&
           (fault.incarnation == 0 || run.separates(fault, process.rank, revoker.rank));
  };
  if (to <= revoke->called_at || revoke->called_at <= process.header->joined_at ||
      revoker.ended_at <= revoke->called_at + run.error_limit ||
      std::ranges::any_of(run.faults, is_in_the_way)) {
    return;
  }
  const i64 from = std::max(revoke->returned_at, request->called_at);
  const i64 stopped = run.paused(process, from, to) + run.paused(revoker, from, to);
  rule("revoke reaches every rank", to - from - stopped < run.error_limit, {revoke, request});
}

void check_contents(Request request) {
  if (request->is_arrival() && request->succeeded()) {
    rule("the bytes are right", !request->has(wrong_bytes), {request});
  }
  if (request->is(Kind::receive, Kind::offer)) {
    rule("nothing is written beyond the message, or at all if it is too large",
         !request->has(overrun), {request});
  }
  rule("no buffer is touched after its completion", !request->has(touched_later), {request});
  if (request->kind != Kind::send && !request->is_arrival()) return;
  if (!request->has(declined)) {
    rule("the completion's peer, tag and size", !request->has(wrong_fields), {request});
    rule("ready_at lies between the post and the entry into the queue",
         request->ready_at > request->called_at - 2 * millisecond &&
             request->ready_at < request->queued_at + 2 * millisecond,
         {request});
  }
  if (request->failed()) {
    rule("an error names the peer, tag, label and cause", !request->has(poor_error_text),
         {request});
  }
  if (request->kind == Kind::send) {
    rule("delivery agrees with the code",
         request->succeeded() == (request->delivery == Delivery::delivered), {request});
  }
}

void check_transfer_at_the_end(Request transfer, i64 replaced_at) {
  const Header& header = *transfer.owner->header;
  const bool is_invalid = transfer->has(invalid_on_purpose);
  if (transfer->called_at > replaced_at) {
    rule("a replaced process's operations fail",
         transfer->code == ErrorCode::replaced || is_invalid, {transfer});
  }
  if (header.close_ended_at == 0) return;
  if (transfer->called_at > header.close_ended_at) {
    rule("a post after close gets closed",
         transfer->ended_with(ErrorCode::closed, ErrorCode::replaced) || is_invalid, {transfer});
  }
  if (transfer->returned_at < header.close_began_at) {
    rule("close returns once every completion is queued",
         transfer->queued_at <= header.close_ended_at, {transfer});
  }
}

bool clashes_with_another_handler(const Run& run, Request handler) {
  const Incarnation& process = *handler.owner;
  return std::ranges::any_of(run.handlers.of({process.rank, handler->channel}), [&](Request other) {
    return other.owner == &process && other.record != handler.record &&
           other->kind == handler->kind && other->tag <= handler->detail &&
           handler->tag <= other->detail && other->called_at < handler->queued_at &&
           other.done_at() >= std::min(handler->called_at, process.ended_at);
  });
}

void check_reason(const Run& run, Request request) {
  const Incarnation& process = *request.owner;
  const ErrorCode code = request->code;
  if (request->is_handler()) {
    rule("a handler ends only by cancel, revoke or close",
         request->ended_with(ErrorCode::cancelled, ErrorCode::revoked, ErrorCode::closed,
                             ErrorCode::replaced, ErrorCode::invalid_argument),
         {request});
  }
  if (code == ErrorCode::invalid_argument || request->has(invalid_on_purpose)) {
    rule("invalid_argument for bad arguments and second handlers only",
         code == ErrorCode::invalid_argument &&
             (request->has(invalid_on_purpose) || clashes_with_another_handler(run, request)),
         {request});
  }
  if (code == ErrorCode::closed) {
    rule("closed only after close", process.began_closing_before(request->queued_at), {request});
  }
  if (code == ErrorCode::no_room) rule("no_room only at the limit", false, {request});
  if (code == ErrorCode::revoked && !request->is_collective()) {
    rule("revoked only on a channel that was",
         run.may_be_revoked(request->channel, request->queued_at), {request});
  }
  if (request->ended_with(ErrorCode::peer_lost, ErrorCode::peer_left) &&
      request->kind != Kind::readmit) {
    i64 since = request->kind == Kind::offer ? request->offered_at : request->called_at;
    if (request->is_collective()) since -= 20 * second;
    rule("peer_lost and peer_left only between an event and readmission",
         request->peer < run.size && process.saw_gone(request->peer, since, request->queued_at),
         {request});
  }
}

/// `readmits` holds the times of the process's calls of `readmit`, by peer.
void check_loss_is_sticky(Request success, const std::vector<std::vector<i64>>& readmits) {
  for (const Record* const event : success.owner->events) {
    if (event->event != Event::lost || event->queued_at >= success->called_at) continue;
    if (success->kind == Kind::send ? event->peer != success->peer : !success->names(event->peer)) {
      continue;
    }
    const auto lies_between = [&](i64 time) {
      return time < success->queued_at && time > event->queued_at - 2 * second;
    };
    rule("a lost peer stays lost until readmit",
         std::ranges::any_of(readmits[event->peer], lies_between),
         {{success.owner, event}, success});
  }
}

}  // namespace

void check_requests(const Run& run, const Incarnation& process, i64 replaced_at) {
  std::vector<std::vector<i64>> readmits(run.size);
  for (const Record& record : process.records) {
    if (record.kind == Kind::readmit) readmits[record.peer].push_back(record.called_at);
  }
  for (const Record& record : process.records) {
    const Request request{&process, &record};
    if (record.kind == Kind::refused) {
      rule("a refused send_copy runs no callback, and only for its size or the budget",
           !record.completed() && !record.has(wrong_refusal), {request});
    }
    if (!record.calls_back()) continue;
    check_callback(run, request);
    if (record.is(Kind::drain, Kind::event, Kind::on_room)) continue;
    check_error_deadline(run, request);
    if (!record.is(Kind::readmit, Kind::message) && !record.has(declined)) {
      for (const Request revoke : run.revokes.of(record.channel)) {
        check_against_revoke(run, request, revoke);
      }
    }
    if (!record.completed()) continue;
    check_contents(request);
    check_reason(run, request);
    if (!record.is_transfer()) continue;
    check_transfer_at_the_end(request, replaced_at);
    if (record.succeeded()) check_loss_is_sticky(request, readmits);
  }
}

}  // namespace landfall::scenario::history
