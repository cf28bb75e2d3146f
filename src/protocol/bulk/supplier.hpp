#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// The sending half of Bulk. It answers grants with chunks of the messages that the engine has
/// exposed. It has a window of its own, or many receivers would each fill its link's queue.
class Supplier {
 public:
  Supplier(const Config& config, BulkHost& host)
      : config_(config), host_(host), window_(config.min_window_bytes) {}

  void expose(const Transfer& transfer) { exposed_[transfer.message_id] = transfer; }
  void withdraw(std::uint64_t message_id);
  void forget(Rank peer);

  void add_stream(Rank peer, std::unique_ptr<Connection> connection);
  void handle_socket(Token token, bool readable, bool writable);
  void handle_tick();
  /// Admits grants to the window. Returns when to call it again, if nothing else happens.
  /// Wakes any mover but `caller` that has chunks to write.
  Time admit(LoopIndex caller);
  /// Writes admitted chunks on one of this mover's streams. False if there were none.
  bool write_some(LoopIndex loop);

 private:
  /// Its chunks are, in order: written and awaiting a receipt, admitted, and merely granted.
  struct SupplyStream : Stream {
    std::size_t written = 0;
    std::size_t admitted = 0;
    Urgency urgency{};  ///< Of its most urgent unwritten chunk, since all before it must go too.
    std::uint64_t acknowledged_bytes = 0;  ///< At the last tick that looked.
    unsigned ticks_waited = 0;
    Duration round_trip{};
    Time round_trip_read_at{};
    std::uint64_t held_limit_bytes = 0;
    Time served_at{};
    bool blocked = false;
    bool yielding = false;  ///< To a stream that outranks it.
    ListHook waiting{};
    ListHook active{};
    ListHook writing{};

    [[nodiscard]] bool must_close() const;
    /// A longer one needs more in its send buffer than the system lets a program ask for.
    [[nodiscard]] bool is_on_short_path() const { return round_trip <= 100us; }
  };

  struct Receiver {
    absl::InlinedVector<SupplyStream*, 4> streams;
    Window::Share share;
  };

  void shed_streams();
  void note_trickle(SupplyStream& stream);
  void read_grants(SupplyStream& stream);
  bool take(SupplyStream& stream, const wire::Frame& frame, Time now);
  void requeue(SupplyStream& stream);
  void requeue_and_wake(SupplyStream& stream, LoopIndex caller);
  Time admit_waiting(Time now, LoopIndex caller);
  [[nodiscard]] bool overtakes_all(const SupplyStream& stream) const;
  void admit_chunk(SupplyStream& stream, Time now, LoopIndex caller);
  [[nodiscard]] Time yields_until(const SupplyStream& stream) const;
  Time resume_yielders(Time now, LoopIndex caller);
  void note_written(SupplyStream& stream, std::uint64_t bytes, Time now);
  void tune(SupplyStream& stream, Time now);
  void release_if_done(Transfer& transfer);
  void close(SupplyStream& stream);

  const Config& config_;
  BulkHost& host_;
  Window window_;
  absl::node_hash_map<std::uint64_t, Transfer> exposed_;
  std::map<Rank, Receiver> receivers_;
  std::map<Token, SupplyStream> streams_;
  List<SupplyStream, &SupplyStream::waiting> waiting_;  ///< Longest wait first.
  List<SupplyStream, &SupplyStream::active> active_;    ///< With admitted chunks to write.
  List<SupplyStream, &SupplyStream::writing> writing_;  ///< Those of them that may do so now.
  Time link_busy_until_{};
  std::uint64_t admissions_ = 0;
};

}  // namespace landfall::protocol
