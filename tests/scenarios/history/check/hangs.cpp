// A hang is a send and something that would take it, both pending while nothing moves on their tag.
#include <algorithm>
#include <vector>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

constexpr const char* no_hang = "a send and a receive that fit do not both wait";

std::vector<Request> takers_of(const Run& run, const Stream& stream) {
  std::vector<Request> takers;
  for (const Request receive : run.receives.of({stream.to, stream.channel, stream.tag})) {
    if (receive->names(stream.from)) takers.push_back(receive);
  }
  for (const Request handler : run.handlers.of({stream.to, stream.channel})) {
    if (handler->tag <= stream.tag && stream.tag <= handler->detail) takers.push_back(handler);
  }
  return takers;
}

bool both_wait(const Run& run, Request send, Request taker) {
  const auto is_too_long = [&](i64 from, i64 to) {
    const i64 stopped = run.paused(*send.owner, from, to) + run.paused(*taker.owner, from, to);
    return to - from - stopped >= run.error_limit + second;
  };
  const i64 from = std::max(send->called_at, taker->called_at);
  const i64 to = std::min(send.done_at(), taker.done_at());
  if (!is_too_long(from, to)) return false;

  const u64 last_tag = taker->kind == Kind::offer_handler ? taker->detail : taker->tag;
  std::vector<i64> moves{from, to};
  for (const auto& [stream, arrivals] : run.arrivals) {
    if (stream.to != taker.owner->rank || stream.channel != taker->channel) continue;
    if (stream.tag < taker->tag || stream.tag > last_tag) continue;
    for (const Request arrival : arrivals) {
      if (arrival->queued_at > from && arrival->queued_at < to) moves.push_back(arrival->queued_at);
    }
  }
  std::ranges::sort(moves);
  return std::ranges::adjacent_find(moves, is_too_long) != moves.end();
}

}  // namespace

void check_hangs(const Run& run) {
  for (const auto& [stream, sends] : run.sends) {
    for (const Request send : sends) {
      Request idle_taker;
      if (!send->has(no_callback) && send.done_at() - send->called_at >= run.error_limit + second) {
        for (const Request taker : takers_of(run, stream)) {
          if (!idle_taker && both_wait(run, send, taker)) idle_taker = taker;
        }
      }
      if (!rule(no_hang, !idle_taker, {send, idle_taker})) break;
    }
  }
}

int count_unfinished(const Run& run) {
  const auto waits = [&](Request request) {
    return request->calls_back() && !request->completed() &&
           request.owner->ended_at == run.ended_at;
  };
  int count = 0;
  for (const auto& [stream, sends] : run.sends) {
    if (std::ranges::any_of(sends, waits) && std::ranges::any_of(takers_of(run, stream), waits)) {
      ++count;
    }
  }
  for (const auto& [channel, list] : run.collectives) count += std::ranges::count_if(list, waits);
  for (const auto& [id, process] : run.incarnations) {
    for (const Record& record : process.records) {
      const bool ends_alone = record.kind == Kind::readmit || run.revokes.contains(record.channel);
      if (ends_alone && waits({&process, &record})) ++count;
    }
  }
  return count;
}

}  // namespace landfall::scenario::history
