#pragma once

#include "tests/sim/world/harm.hpp"
#include "tests/sim/world/loop.hpp"

namespace landfall::sim {

class Network;
struct Path;
struct Station;

/// One end of a connection, with as much of TCP as a program can notice: bounded buffers, short
/// reads and writes, retransmission that backs off, and resets that lose what was not yet read.
class Tcp {
 public:
  Tcp(Network& network, Station& station, unsigned number);

  void connect(const wire::Endpoint& endpoint);
  protocol::Moved read(std::span<const iovec> into);
  protocol::Moved write(std::span<const iovec> from);
  void close();
  void abort();
  void suffer(const Harm& harm);
  void reset_on_close() { resets_on_close_ = true; }

  void watch(Loop* loop, protocol::Token token, bool writable);
  void ignore_input(bool ignores) { ignores_input_ = ignores; }
  void wake_at(std::size_t bytes);
  void mark_as_bulk() { is_bulk_ = true; }
  [[nodiscard]] Loop::Event event();
  /// Wakes its loop if there is anything to report.
  void report();

  [[nodiscard]] Station& station() const { return station_; }
  [[nodiscard]] bool is_connected() const { return far_ != nullptr && error_ == 0 && !closed_; }
  [[nodiscard]] protocol::Duration round_trip() const;
  [[nodiscard]] protocol::Duration queueing_delay() const { return queueing_delay_; }
  std::uint64_t acknowledged_bytes();
  [[nodiscard]] std::size_t undelivered_bytes() const {
    return far_ == nullptr || is_swallowed_ ? 0 : written_.size() - far_->taken_bytes_;
  }
  [[nodiscard]] bool was_break_unprovoked() const {
    return far_ == nullptr || far_->taken_bytes_ >= written_.size();
  }
  [[nodiscard]] bool leads_to(Rank rank) const;
  [[nodiscard]] const Loop* loop() const { return loop_; }

 private:
  struct Packet {
    enum class Kind { data, fin, reset };

    Kind kind;
    std::size_t bytes = 0;
    Time due{};
    Duration queued_for{};
    bool is_bulk = false;  ///< Sent by a mover, and so not part of the handshake.
    bool is_harmed = false;
  };

  void try_to_connect(const wire::Endpoint& endpoint, Duration backoff);
  void enter_backlog();
  Duration travel_time(Rank from);
  [[nodiscard]] Path& path() const;
  [[nodiscard]] bool suffers(Harm::Kind kind) const;
  [[nodiscard]] bool has_cards_to(Rank rank) const;
  void begin_harm();
  void swallow() { is_swallowed_ = true; }
  /// Whether TCP's acknowledgements do.
  [[nodiscard]] bool gets_through() const {
    return gets_through(is_bulk_) && !suffers(Harm::Kind::drop);
  }
  [[nodiscard]] bool gets_through(bool is_bulk) const;
  [[nodiscard]] bool gets_through(const Packet& packet) const;
  void attach(Station& listener, const wire::Endpoint& endpoint);
  std::size_t room();
  std::size_t shorten(std::size_t bytes);
  void damage(std::size_t first_new_byte);
  void mishandle(std::size_t first_new_byte);
  void send(Packet packet);
  Duration wait_in_queues(std::size_t bytes);
  void transmit(Duration backoff);
  void receive(const Packet& packet);
  void fail(int error);
  void trace_write(std::size_t first_new_byte);

  Network& network_;
  World& world_;
  Station& station_;
  const unsigned number_;
  Tcp* far_ = nullptr;
  wire::Endpoint dialled_{};
  unsigned card_ = 0;  ///< Which network it is in.

  std::vector<std::byte> written_;  ///< The whole stream. The far end reads from here.
  std::vector<Packet> packets_;
  std::size_t packets_arrived_ = 0;
  std::size_t acknowledged_bytes_ = 0;
  std::size_t freed_bytes_ = 0;
  std::size_t arrived_bytes_ = 0;
  std::size_t taken_bytes_ = 0;  ///< The same, with those that a reset has discarded.
  std::size_t read_bytes_ = 0;
  Duration queueing_delay_{};  ///< Of the last packet that arrived.
  Time burst_at_{};
  Time burst_acknowledged_at_{};
  Harm harm_;
  bool is_harmed_ = false;
  bool is_swallowed_ = false;
  bool is_deferred_ = false;
  bool ended_ = false;
  bool closed_ = false;
  bool resets_on_close_ = false;
  bool is_bulk_ = false;
  int error_ = 0;

  Loop* loop_ = nullptr;
  protocol::Token token_ = 0;
  bool ignores_input_ = false;
  bool wants_writable_ = false;
  std::size_t wake_at_bytes_ = 1;
};

}  // namespace landfall::sim
