#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/base/table.hpp"
#include "protocol/bulk/pacing.hpp"
#include "protocol/bulk/page_checker.hpp"
#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// The sending half of Bulk. It answers grants with chunks of the messages that the engine has
/// exposed. It has a window of its own, or many receivers would each fill its link's queue.
class Supplier {
 public:
  Supplier(const Config& config, BulkHost& host)
      : config_(config),
        host_(host),
        pages_(host, Access::read),
        window_(Window::of_a_sender(config.min_window_bytes)) {}

  void expose(const Transfer& transfer);
  void withdraw(std::uint64_t message_id);
  /// Of a bundle, and not all of them. They are released once the chunks that have
  /// been granted so far are written.
  void withdraw_pieces(std::uint64_t message_id, std::uint64_t pieces);
  void forget(Rank peer);

  void add_stream(Rank peer, std::unique_ptr<Connection> connection);
  void handle_socket(Token token, bool readable, bool writable);
  void handle_tick();
  void detach_slow_checks();
  /// Admits grants to the window. Returns when to call it again, if nothing else happens.
  /// Wakes any mover but `caller` that has chunks to write.
  Time admit(LoopIndex caller);
  /// Writes admitted chunks on one of this mover's streams. False if there were none.
  bool write_some(LoopIndex loop);

 private:
  struct Exposure : Transfer, TableEntry {
    std::optional<std::uint64_t> round;  ///< From its first grant on.
    std::uint64_t withdrawn_pieces = 0;
    bool owes_pieces = false;  ///< Some of those have yet to be released.

    [[nodiscard]] bool has_withdrawn(std::uint64_t offset, std::uint64_t size) const;
  };
  struct Receiver;

  /// Its chunks are, in order: written and awaiting a receipt, admitted, and merely granted.
  struct SupplyStream : Stream {
    Receiver* receiver = nullptr;  ///< Until it is doomed.
    std::size_t written = 0;
    std::size_t admitted = 0;
    std::uint64_t written_bytes = 0;
    Urgency urgency{};  ///< Of its most urgent unwritten chunk, since all before it must go too.
    /// Of the unwritten chunks that have no more urgent one behind them. So the first is the least.
    std::deque<Urgency> least_urgencies{};
    bool lost_a_message = false;  ///< One was withdrawn while the stream was in use.
    unsigned ticks_waited = 0;
    std::uint64_t acknowledged_bytes = 0;  ///< By TCP, at the last tick that looked.
    unsigned ticks_acknowledged = 0;       ///< In which that grew.
    Duration own_round_trip{};
    Duration round_trip{};  ///< The least nearby.
    Duration wait{};        ///< What queues have lately added to that.
    Time round_trip_read_at{};
    std::uint64_t held_limit_bytes = 0;  ///< 0 is none.
    wire::Holding holding = wire::Holding::shallow;
    std::uint64_t paced_bytes = 0;  ///< Acknowledged by `round_trip_read_at`, if it is to be paced.
    std::uint64_t rate_limit = 0;   ///< 0 is none.
    Time served_at{};
    bool blocked = false;
    bool short_of_memory = false;  ///< It is blocked until the next tick.
    bool yielding = false;         ///< To a stream that outranks it.
    ListHook waiting{};
    SetHook waiting_by_urgency{};
    ListHook due{};
    ListHook active{};
    ListHook writing{};

    bool operator<(const SupplyStream& other) const { return urgency < other.urgency; }
    [[nodiscard]] bool must_close();
    /// Until its grant is answered whatever the window says.
    [[nodiscard]] unsigned most_ticks_waited() const;
    /// Whether it is more urgent, and its receiver has not stopped.
    [[nodiscard]] bool goes_before(const SupplyStream& other) const;
    /// Of all streams to its receiver. One that opened behind a queue never saw the path empty.
    [[nodiscard]] Duration least_round_trip_nearby() const;
    [[nodiscard]] bool is_on_short_path() const {
      return round_trip <= Window::longest_short_round_trip;
    }
  };

  struct Receiver {
    absl::InlinedVector<SupplyStream*, 4> streams;
    Window::Share share;
    Pacing pacing;
    bool is_busy = false;    ///< It has granted chunks that have not arrived.
    bool has_moved = false;  ///< Since the last tick.
  };

  void shed_streams(std::size_t room);
  void examine(SupplyStream& stream);
  bool check_pages(SupplyStream& stream, const ChunkRun& run);
  void let_go_of(Chunk& chunk);
  void read_grants(SupplyStream& stream);
  bool take(SupplyStream& stream, const wire::Frame& frame, Time now);
  void requeue(SupplyStream& stream);
  void requeue_and_wake(SupplyStream& stream, LoopIndex caller);
  [[nodiscard]] Duration long_queue_time() const;
  [[nodiscard]] bool has_long_queue(Time now) const;
  SupplyStream* choose_waiting(bool is_alone, Time now);
  Time admit_waiting(Time now, LoopIndex caller);
  void find_delivered_chunks(Time now);
  [[nodiscard]] bool overtakes_all(const SupplyStream& stream) const;
  [[nodiscard]] bool passes_another_receiver(const SupplyStream& stream) const;
  [[nodiscard]] std::uint32_t rivals_of(const SupplyStream& stream) const;
  /// Whether no other receiver's grant waits for the window.
  [[nodiscard]] bool waits_only(Rank peer) const;
  [[nodiscard]] std::uint64_t waiting_receivers() const;
  [[nodiscard]] bool has_one_priority() const;
  void recount(Receiver& receiver);
  void admit_chunk(SupplyStream& stream, Time now, LoopIndex caller);
  [[nodiscard]] Time yields_until(const SupplyStream& stream, Time now) const;
  Time resume_yielders(Time now, LoopIndex caller);
  void note_written(SupplyStream& stream, std::uint64_t bytes, Time now);
  void tune(SupplyStream& stream, Time now);
  static void pace(SupplyStream& stream, Time now);
  void release_if_done(Transfer& transfer);
  void close(SupplyStream& stream);

  const Config& config_;
  BulkHost& host_;
  PageChecker pages_;
  Window window_;
  Rounds rounds_;
  MoverDealer dealer_{config_.movers, MoverDealer::Way::out};
  Table<Exposure> exposed_;  ///< By message id.
  std::map<Rank, Receiver> receivers_;
  std::map<Token, SupplyStream> streams_;
  List<SupplyStream, &SupplyStream::waiting> waiting_;  ///< Longest wait first.
  SortedSet<SupplyStream, &SupplyStream::waiting_by_urgency> waiting_by_urgency_;
  /// Those of them that the next tick would answer whatever the window says.
  List<SupplyStream, &SupplyStream::due> due_;
  List<SupplyStream, &SupplyStream::active> active_;    ///< With admitted chunks to send.
  List<SupplyStream, &SupplyStream::writing> writing_;  ///< Those of them that may write now.
  Time link_busy_until_{};
  Time next_search_{};   ///< For delivered chunks.
  Time queued_at_{};     ///< When a grant last waited for the window.
  Time queued_since_{};  ///< Some have ever since, with no long break.
  std::uint64_t busy_receivers_ = 0;
  std::uint64_t admissions_ = 0;
};

}  // namespace landfall::protocol
