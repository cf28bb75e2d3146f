#pragma once

#include "protocol/bulk/puller.hpp"
#include "protocol/bulk/supplier.hpp"

namespace landfall::protocol {

/// Moves large messages, on connections and threads of its own so that records never wait for it.
///
/// It knows nothing of tags, order or sessions: the Engine lends it buffers and hears when they are
/// free again. The host makes every call under one lock, and ends each series of calls with
/// `handle_turn`.
class Bulk {
 public:
  Bulk(Config config, BulkHost& host)
      : config_(std::move(config)),
        judge_(config_, host),
        puller_(config_, host, judge_),
        supplier_(config_, host) {}

  Puller& puller() { return puller_; }
  Supplier& supplier() { return supplier_; }

  void set_suspected(Rank peer, bool is_suspected) { judge_.set_suspected(peer, is_suspected); }
  void note_held_up(Rank peer, Duration age, bool was_trouble) {
    judge_.note_held_up(peer, age, was_trouble);
  }

  /// Only on the loop that the socket reports to.
  void handle_socket(Token token, bool readable, bool writable) {
    if (!puller_.handle_socket(token, readable)) supplier_.handle_socket(token, readable, writable);
  }

  /// Once in each `Config::pace` that the process runs.
  void handle_tick() {
    judge_.handle_tick();
    puller_.handle_tick();
    supplier_.handle_tick();
  }

  /// Frees each stream whose page check has lasted since the last call. Each tick does so too.
  void detach_slow_checks() {
    puller_.detach_slow_checks();
    supplier_.detach_slow_checks();
  }

  /// Grants, admits and, on a mover, writes. Returns when another turn is due at the latest.
  Time handle_turn(LoopIndex loop) {
    for (;;) {
      const Time deadline = std::min(puller_.grant(), supplier_.admit(loop));
      if (!puller_.flush_streams(loop) && !supplier_.write_some(loop)) return deadline;
    }
  }

 private:
  Config config_;
  StallJudge judge_;
  Puller puller_;
  Supplier supplier_;
};

}  // namespace landfall::protocol
