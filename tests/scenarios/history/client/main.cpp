// One rank that mixes every kind of request and records each.
// Usage: history_client RECORD_FILE CONTROL_FILE
#include <array>

#include "history/client/rank.hpp"
#include "history/client/requests.hpp"
#include "history/client/workload.hpp"

namespace landfall::scenario::history {
namespace {

std::atomic<bool> is_replaced;

void readmit(Rank peer) {
  static std::array<std::atomic<int>, 64> pending;
  if (is_stopping || is_replaced) return;
  Record& record = open_record(Kind::readmit);
  record.peer = peer;
  ++pending[peer];
  const Posting posting(record);
  node->readmit(peer, [&record, peer](Completion completion) {
    complete(record, completion);
    if (--pending[peer] == 0 && completion.error.code == ErrorCode::peer_lost) {
      timers.after(200 * millisecond, [peer] { readmit(peer); });
    }
  });
}

void readmit_soon(Rank peer, double percent_at_once, i64 longest_delay) {
  if (dice.percent(percent_at_once)) return readmit(peer);
  timers.after(dice.below(longest_delay), [peer] { readmit(peer); });
}

void handle_event(const PeerEvent& event) {
  Record& record = open_record(Kind::event);
  record.event = event.kind;
  record.peer = event.peer;
  record.tag = event.generation;
  if (event.cause.find("restarted") != std::string::npos) record.flags = names_a_restart;
  complete(record);
  log_at(record.queued_at / 1e9, "event {} rank {} generation {}: {}", word_for(event.kind),
         event.peer, event.generation, event.cause);
  if (event.kind == PeerEvent::Kind::replaced) is_replaced = true;
  if (event.kind == PeerEvent::Kind::ready) readmit_soon(event.peer, 50, 300 * millisecond);
  if (event.kind == PeerEvent::Kind::lost) readmit_soon(event.peer, 30, second);
}

void record_counters() {
  node->inspect([](Snapshot snapshot) {
    header->early_peak = snapshot.early_bytes_peak;
    header->early_budget = snapshot.early_budget_bytes;
    header->sockets_peak = snapshot.sockets_peak;
    header->corrupt_frames = header->refusals = header->connections = 0;
    for (const auto& peer : snapshot.peers) {
      header->corrupt_frames += peer.counters.corrupt_frames;
      header->refusals += peer.counters.refusals;
      header->connections += peer.counters.connections;
    }
  });
}

void join() {
  options = Options::from_environment();
  header->max_sockets = options.max_sockets;
  header->started_at = now_ns();
  pool = new ThreadPool(settings.workers);
  for (int left = setting("POSTERS", 2); left > 0; --left) timers.add_thread();
  node = join_or_exit(recording_queue());
  header->generation = node->generation();
  header->joined_at = now_ns();
  if (setting("COOPERATE", 0) != 0) pool->cooperate([] { return node->make_idle_wait(); });
  if (setting("DECLARES_URGENT", 0) != 0) node->channel(urgent_channel).make_urgent();
  node->on_peer_event(handle_event);
  if (setting("WATCH", 0) != 0) node->watch(Sources::any());
}

/// Until the harness says to close. A replaced process goes on for a moment, to see its posts fail.
void follow_slots() {
  i64 slot = header->generation != 0 ? atomic(control->slot).load() + 1 : 1;
  for (i64 missed = 1; missed < slot; ++missed) start_collectives(missed, true);
  i64 counted_at = 0;
  i64 replaced_at = 0;
  for (; atomic(header->must_close).load() == 0; sleep_for(0.002)) {
    if (replaced_at != 0 && now_ns() >= replaced_at + 300 * millisecond) return;
    if (is_replaced && replaced_at == 0) replaced_at = now_ns();
    for (i64 newest = 0; slot <= (newest = atomic(control->slot).load()); ++slot) {
      if (newest - slot < 30) start_flows(slot);
      start_collectives(slot, false);
    }
    if (now_ns() > counted_at + 500 * millisecond) {
      counted_at = now_ns();
      record_counters();
    }
    if (!load_has_ended()) cancel_stale_transfers();
  }
}

void close_node() {
  const auto close = [] {
    header->close_began_at = now_ns();
    (void)node->close();
    atomic(header->close_ended_at).store(now_ns());
  };
  if (settings.workers > 1 && dice.percent(50)) {
    pool->submit(close);
  } else {
    close();
  }
  while (atomic(header->close_ended_at).load() == 0) sleep_for(0.001);
  // These three come too late, and must say so.
  send(0, {.tag = 1, .size = 100});
  receive(1, {.tag = 1, .size = 100});
  drain();
}

void await_last_callbacks() {
  is_stopping = true;
  timers.hurry();
  const i64 deadline = now_ns() + 10 * second;
  for (int calm_looks = 0; now_ns() < deadline && calm_looks < 20; sleep_for(0.002)) {
    const bool is_calm =
        open_requests == 0 && timers.is_idle() && header->jobs_pushed == header->jobs_run;
    calm_looks = is_calm ? calm_looks + 1 : 0;
  }
}

[[noreturn]] void run(const char* record_file, const char* control_file) {
  header = static_cast<Header*>(
      map_shared_file(record_file, sizeof(Header) + most_records * sizeof(Record)));
  records = reinterpret_cast<Record*>(header + 1);
  control = static_cast<Control*>(map_shared_file(control_file, sizeof(Control)));
  join();
  follow_slots();
  record_counters();
  close_node();
  await_last_callbacks();
  header->finished_at = now_ns();
  ::_exit(0);
}

}  // namespace
}  // namespace landfall::scenario::history

int main(int, char** argv) { landfall::scenario::history::run(argv[1], argv[2]); }
