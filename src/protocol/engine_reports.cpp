// What the engine tells people: snapshots and log lines.

#include <fmt/format.h>

#include <cstdio>

#include "protocol/base/allocation.hpp"
#include "protocol/base/other_waits.hpp"
#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

using Kind = Operation::Kind;
using Stage = Operation::Stage;

constexpr std::size_t max_listed_operations = 64;

std::chrono::milliseconds in_ms(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration);
}

std::string stage_of(const Operation& operation) {
  if (operation.stage == Stage::decided) return "waiting for an earlier message on its tag";
  if (operation.awaits_buffer) return "waiting for its buffer";
  if (operation.stage == Stage::pulling) return "moving its bytes";
  if (operation.kind == Kind::receive) return "waiting for the peer to send";
  if (operation.stage == Stage::written) return "waiting for the peer to receive it";
  if (operation.queue->next != nullptr && operation.queue->next->awaits_buffer)
    return "waiting for the buffer of an earlier send on its tag";
  return operation.queue->is_parked ? "refused until the peer posts its receive or has room"
                                    : "waiting for the connection";
}

void add_to(Snapshot& snapshot, const OtherWaits& waits) {
  std::ranges::move(waits.oldest(max_listed_operations), std::back_inserter(snapshot.oldest));
  std::ranges::stable_sort(snapshot.oldest, std::greater{}, &PendingOperation::age);
  snapshot.oldest.resize(std::min(snapshot.oldest.size(), max_listed_operations));
  if (const auto quiet_for = waits.quiet_for())
    snapshot.quiet_for = std::min(*quiet_for, snapshot.quiet_for.value_or(*quiet_for));
}

}  // namespace

Snapshot Engine::snapshot() {
  links_.recall_used_lanes();
  Snapshot snapshot{.rank = config_.rank,
                    .generation = self().member.generation,
                    .pending_operations = ledger_.open_count(),
                    .early_bytes = inbox().budget().used_bytes(),
                    .early_bytes_peak = inbox().budget().peak_bytes(),
                    .early_budget_bytes = config_.early_budget_bytes,
                    .sockets = host_.open_sockets(),
                    .sockets_peak = host_.peak_sockets(),
                    .progress = host_.progress_usage()};
  snapshot.peers.reserve(size());
  for (const Peer& peer : peers_.look_at_all()) {
    snapshot.peers.push_back({.rank = peer.rank(),
                              .address = wire::to_string(peer.member.endpoint),
                              .generation = peer.member.generation,
                              .state = peer.state,
                              .connected = peer.link || shared_.has_health_link[peer.rank()],
                              .unanswered_for = in_ms(unanswered_for(peer)),
                              .pending_sends = peer.out.pending,
                              .pending_receives = peer.in.pending,
                              .early_bytes = peer.in.held_bytes,
                              .counters = peer.counters()});
  }
  for (const Operation* const each : ledger_.oldest_pending(max_listed_operations)) {
    const Operation& operation = *each;
    const auto ranks = operation.sources.ranks();
    snapshot.oldest.push_back(
        {.is_send = operation.kind == Kind::send,
         .peers = {ranks.begin(), ranks.end()},
         .channel = operation.channel,
         .tag = operation.tag,
         .size = operation.stage == Stage::waiting ? operation.capacity : operation.size,
         .label = operation.label.data(),
         .stage = stage_of(operation),
         .age = in_ms(wall_time() - operation.posted_at),
         .is_collective = operation.is_in_collective()});
  }
  if (const Time last = ledger_.last_ready_at(); last != Time{})
    snapshot.quiet_for = in_ms(host_.clocks().application - last);
  for (const auto& waits : ledger_.other_waits()) add_to(snapshot, *waits);
  return snapshot;
}

/// Looks at each operation once, when it comes of age. Receives are often posted far ahead, so only
/// the first few in each period are explained, and they do not count against the sends.
void Engine::warn_of_old_operations() {
  constexpr int most_in_a_tick = 8192;
  constexpr unsigned most_lines_in_a_period = 2;
  for (int n = 0; n < most_in_a_tick; ++n) {
    const Operation* const old = ledger_.take_next_posted_by(wall_time() - config_.warn_after);
    if (old == nullptr) return;
    if (old->stage == Stage::pulling || old->awaits_buffer) continue;
    AgeWarnings& warnings = old->kind == Kind::send ? of_sends_ : of_receives_;
    if (wall_time() >= warnings.period_ends) warnings = {wall_time() + config_.warn_after};
    if (++warnings.lines > most_lines_in_a_period) continue;
    log(LogLevel::warning,
        fmt::format(
            "{} is unmatched after {:.1f} s, {}. A send completes only when its receive has, "
            "so a rank that waits for its sends before it posts its receives can wait for ever{}",
            old->describe(), std::chrono::duration<double>(wall_time() - old->posted_at).count(),
            stage_of(*old),
            warnings.lines == most_lines_in_a_period ? ". `landfall status` lists any others"
                                                     : ""));
  }
}

void Engine::note_corruption(Rank rank) {
  Peer& peer = peers_[rank];
  ++peer.counters().corrupt_frames;
  warn_rarely(fmt::format("repairing a corrupt frame from rank {} ({}), {} so far", rank,
                          wire::to_string(peer.member.endpoint), peer.counters().corrupt_frames));
}

void Engine::warn_rarely(std::string text) {
  if (now() < next_warning_) return;
  next_warning_ = now() + 10s;
  log(LogLevel::warning, std::move(text));
}

/// A sink may block, so it runs on a worker.
void Engine::log(LogLevel level, std::string text) {
  if (level < config_.log_level) return;
  ledger_.add_log_job([&](std::uint64_t dropped) -> Function<void()> {
    if (dropped > 0)
      text += fmt::format(" ({} earlier lines were dropped while the workers were busy)", dropped);
    if (config_.log_sink)
      return [sink = config_.log_sink, level, text = std::move(text)] { sink(level, text); };
    printer_->add(fmt::format("landfall[{}]: {}\n", config_.rank, text));
    return [printer = printer_] { printer->print_all(); };
  });
}

}  // namespace landfall::protocol
