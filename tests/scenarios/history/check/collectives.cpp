#include <algorithm>
#include <vector>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

/// `since` is when the first collective of its channel was posted.
bool has_cause_to_fail(const Run& run, Request request, i64 since) {
  const i64 failed_at = request->queued_at;
  if (run.may_be_revoked(request->channel, failed_at)) return true;
  for (const auto& [id, process] : run.incarnations) {
    const Header& header = *process.header;
    if (process.began_closing_before(failed_at + second) &&
        header.close_began_at > since - 30 * second) {
      return true;
    }
    if (header.generation != 0 && header.started_at < failed_at &&
        header.joined_at > since - second) {
      return true;
    }
    if (process.was_killed() || header.close_began_at != 0) continue;
    for (u32 peer = 0; peer < run.size; ++peer) {
      if (process.saw_gone(peer, since, failed_at)) return true;
    }
  }
  return std::ranges::any_of(run.faults, [&](const Fault& fault) {
    return run.is_hard(fault) && fault.began_at < failed_at + second &&
           fault.ended_at + run.error_limit + 5 * second > since;
  });
}

/// `calls` are all the members' calls of one collective.
void check_call(const Run& run, Request call, const std::vector<Request>& calls, i64 since) {
  i64 last_entry = 0;
  u64 entered = 0;
  for (const Request other : calls) {
    if (other->called_at >= call.done_at()) continue;
    entered |= 1ULL << other.owner->rank;
    last_entry = std::max(last_entry, other->called_at);
  }
  if (entered == call->ranks) {
    i64 took = call.done_at() - last_entry;
    for (const Request other : calls) took -= run.paused(*other.owner, last_entry, call.done_at());
    rule("a collective that all have entered ends", took < run.error_limit + 5 * second, {call});
  }
  if (call->failed()) {
    rule("a collective fails only for a cause", has_cause_to_fail(run, call, since), {call});
  }
  if (!call->succeeded()) return;
  const bool root_entered = (entered >> call->refers_to & 1) != 0;
  rule("success only once the others have entered",
       call->kind == Kind::receive_multicast ? root_entered : entered == call->ranks, {call});
  const auto agrees = [&](Request other) {
    return !other->succeeded() || other->payload_id == call->payload_id;
  };
  rule("the result is right, in rank order, and the same on all",
       !call->has(wrong_result) && std::ranges::all_of(calls, agrees), {call});
}

}  // namespace

void check_collectives(const Run& run) {
  for (const auto& [channel, requests] : run.collectives) {
    Index<u64> by_number;
    i64 first_call = never;
    for (const Request request : requests) {
      by_number[request->detail].push_back(request);
      first_call = std::min(first_call, request->called_at);
    }
    for (const auto& [number, calls] : by_number) {
      for (const Request call : calls) check_call(run, call, calls, first_call);
    }
  }
}

}  // namespace landfall::scenario::history
