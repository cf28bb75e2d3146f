#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Opens and accepts connections, and proves the job's secret on each. Until then a connection is a
/// stranger's: it gets a fixed amount of memory, a deadline, and no effect on anything.
class Dialler {
 public:
  explicit Dialler(Engine& engine) : engine_(engine) {}

  /// A peer whose silence is being timed goes ahead of those that wait, even if it is among them.
  void dial_control(Peer& peer);
  void dial_bulk(Peer& peer);
  /// Whether dials wait, with none answered of late, and more sockets would speed them up.
  [[nodiscard]] bool needs_sockets() const;
  /// Makes the next dial wait longer.
  static void note_failure(Peer& peer);
  /// Ends the dials to `peer`, for one purpose or for all.
  void abandon(Peer& peer, std::optional<wire::Purpose> purpose);
  /// Whether to refuse the peer's call for a control dial that has sent its greeting, and may be
  /// accepted at any moment. A peer that calls again has not got that greeting, so once is enough.
  bool insist_on_own_dial(const Peer& peer);

  /// How long a handshake may take before it is given up for another: at least `least`, and longer
  /// while those that succeed are slow, or an overloaded job would finish none.
  [[nodiscard]] Duration patience(Duration least) const;

  void hang_up_on_everyone() {
    handshakes_.clear();
    accept_again_at_ = never;
  }

  void handle_tick(Duration lateness);
  void handle_listener();
  void handle_socket(Token token, bool readable);
  /// Starts the dials that are due, and ends the handshakes that are overdue.
  void handle_turn();
  /// On the engine's own clock.
  [[nodiscard]] Time deadline() const { return deadline_; }

 private:
  struct Request {
    Rank rank;
    wire::Purpose purpose;

    bool operator==(const Request&) const = default;
  };

  struct Handshake {
    enum class Awaits : std::uint8_t { challenge, answer, greeting, last_write };

    Connection connection;
    Awaits awaits;
    std::optional<Request> dial;  ///< Empty if it was accepted.
    Time started;
    wire::Nonce nonce;
    std::array<std::byte, sizeof(wire::Greeting)> input{};
    std::size_t input_bytes = 0;
    Peer* supplies = nullptr;  ///< Whose bulk stream it becomes after its last write.
    std::uint64_t session = 0;
    bool was_insisted_on = false;
  };

  using Handshakes = std::map<Token, Handshake>;

  [[nodiscard]] bool can_dial_fresh() const;
  [[nodiscard]] bool can_retry() const;
  void withdraw_fresh_dial(Peer& peer);
  Request next_due();
  [[nodiscard]] bool has_socket_to_spare() const;
  bool make_room_for_dial();
  void start(Request request);
  Handshake& add(Opened opened, std::optional<Request> dial);
  void turn_callers_away();
  void expire();
  void note_success(const Handshake& handshake);
  void advance(Handshake& handshake);
  void handle_challenge(Handshake& handshake);
  void handle_answer(Handshake& handshake);
  void handle_greeting(Handshake& handshake);
  void write(Handshake& handshake, std::span<const std::byte> bytes);
  Handshake remove(Handshake& handshake);
  void fail(Handshake& handshake, int error, const std::string& why = {});
  void end_dial(Request request, bool answered);

  Engine& engine_;
  Handshakes handshakes_;  ///< Oldest first.
  std::uint32_t dials_ = 0;
  std::deque<Request> fresh_;
  std::multimap<Time, Request> retries_;  ///< With every dial whose peer is already being timed.
  bool retry_next_ = false;
  bool accepting_ = true;
  Time accept_again_at_{};
  Time queue_since_ = never;  ///< Since when callers have been kept waiting without a break.
  Time answered_at_{};
  Time admitted_at_{};
  Time next_sweep_{};
  Duration slowest_{};  ///< Of the recent handshakes that succeeded.
  Duration last_lateness_{};
  Time deadline_ = never;
  Token last_token_ = 0;
};

}  // namespace landfall::protocol
