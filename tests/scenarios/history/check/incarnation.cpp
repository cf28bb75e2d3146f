// Rules for a process as a whole: its join, its limits, its close, its drains and its events.
#include <algorithm>
#include <string>
#include <vector>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

void check_limits(const Run& run, const Incarnation& process, const std::string& who) {
  const Header& header = *process.header;
  rule("early bytes within the budget", header.early_peak <= header.early_budget, {},
       fmt::format("{}, peak {}", who, header.early_peak));
  if (header.max_sockets != 0) {
    rule("sockets within max_sockets", header.sockets_peak <= header.max_sockets, {},
         fmt::format("{}, peak {}", who, header.sockets_peak));
  }
  if (!process.was_killed()) {
    rule("the process closes and ends by itself", header.finished_at != 0, {}, who);
  }
  if (header.close_ended_at == 0) return;
  const i64 took = header.close_ended_at - header.close_began_at -
                   run.paused(process, header.close_began_at, header.close_ended_at);
  rule("close returns within 6.8 s", took < run.peer_timeout * 68 / 60 + 700 * millisecond, {},
       fmt::format("{} took {} s", who, took / 1e9));
}

/// Returns when the process was told that it was replaced.
i64 check_succession(const Run& run, const Incarnation& process, const std::string& who) {
  constexpr const char* generation_rises = "the generation rises";
  constexpr const char* is_told = "an old process is told that it was replaced";
  const Header& header = *process.header;
  if (process.id <= run.size) rule(generation_rises, header.generation == 0, {}, who);

  i64 successor_started_at = never;
  for (const auto& [id, other] : run.incarnations) {
    if (other.rank != process.rank || id == process.id) continue;
    if (other.header->joined_at != 0 && other.header->joined_at < header.started_at) {
      rule(generation_rises, other.header->generation < header.generation, {}, who);
    }
    if (id > process.id || other.header->generation > header.generation) {
      successor_started_at = std::min(successor_started_at, other.header->started_at);
    }
  }
  i64 told_at = never;
  for (const Record* const event : process.events) {
    if (event->event == Event::replaced) told_at = event->queued_at;
  }
  for (const Fault& fault : run.faults) {
    const i64 deadline = fault.ended_at + run.error_limit;
    if (fault.kind == "evict" && fault.incarnation == process.id && deadline < process.ended_at) {
      rule(is_told, told_at < deadline, {}, who);
    }
  }
  if (told_at != never) rule(is_told, successor_started_at < told_at, {}, who);
  return told_at;
}

void check_drains(const Incarnation& process) {
  std::vector<const Record*> by_return;
  for (const Record& record : process.records) {
    if (record.is_transfer() && record.calls_back() && !record.has(invalid_on_purpose)) {
      by_return.push_back(&record);
    }
  }
  std::ranges::stable_sort(by_return, {}, &Record::returned_at);
  std::vector<const Record*> slowest_so_far;
  for (const Record* const record : by_return) {
    const Record* const slowest = slowest_so_far.empty() ? record : slowest_so_far.back();
    const bool is_slower = !record->completed() ||
                           (slowest->completed() && record->queue_place > slowest->queue_place);
    slowest_so_far.push_back(is_slower ? record : slowest);
  }

  for (const Record& drain : process.records) {
    if (drain.kind != Kind::drain || !drain.completed()) continue;
    const auto later =
        std::ranges::lower_bound(by_return, drain.called_at, {}, &Record::returned_at);
    if (later == by_return.begin()) continue;
    const Record& slowest = *slowest_so_far[later - by_return.begin() - 1];
    // A drain that waited for a hold may run inside a job that was queued earlier.
    const bool ran_in_another_job =
        slowest.ready_at <= drain.ready_at && drain.queued_at < drain.ready_at + millisecond &&
        drain.queued_at > drain.ready_at - second && drain.queue_place > 1;
    rule("drain completes after every earlier send and receive",
         slowest.completed() && (slowest.queue_place < drain.queue_place || ran_in_another_job),
         {{&process, &drain}, {&process, &slowest}});
  }
}

void check_departure(const Run& run, Request event) {
  const Incarnation& process = *event.owner;
  bool follows_a_fault = false;
  bool is_explained = false;
  for (const Fault& fault : run.faults) {
    const i64 since =
        event->queued_at - fault.ended_at - run.paused(process, fault.ended_at, event->queued_at);
    if (fault.began_at >= event->queued_at || since >= run.error_limit + 2 * second) continue;
    follows_a_fault = true;
    is_explained |= run.is_hard(fault) && run.separates(fault, process.rank, event->peer);
  }
  const bool peer_closed = std::ranges::any_of(run.incarnations, [&](const auto& entry) {
    const Incarnation& peer = entry.second;
    return peer.rank == event->peer && peer.header->generation == i64(event->tag) &&
           peer.began_closing_before(event->queued_at);
  });
  if (event->event == Event::left) {
    rule("left only for a peer that closed", peer_closed, {event});
  } else if (peer_closed && !is_explained) {
    rule("a peer that closes has left, and is not lost",
         follows_a_fault || event->has(names_a_restart), {event});
  } else {
    rule("no healthy peer is lost", is_explained, {event});
  }
}

}  // namespace

void check_incarnation(const Run& run, const Incarnation& process) {
  const std::string who = fmt::format("incarnation {}", process.id);
  const bool has_joined = process.header->joined_at != 0;
  rule("a replacement joins", has_joined || process.was_killed(), {}, who);
  if (!has_joined) return;
  check_limits(run, process, who);
  check_requests(run, process, check_succession(run, process, who));
  if (!process.was_killed()) check_drains(process);
  for (const Record* const event : process.events) {
    if (event->event == Event::lost || event->event == Event::left) {
      check_departure(run, {&process, event});
    }
  }
}

}  // namespace landfall::scenario::history
