#pragma once

#include "tests/sim/plane/host/files.hpp"
#include "tests/sim/plane/host/network.hpp"

namespace landfall::sim::plane {

/// A non-blocking TCP socket of Linux, as far as a program can tell: what is lost is sent again
/// after doubling pauses, and an end is orderly, a reset or silent. Its buffers never fill.
///
/// Calls return an errno value or 0, and those that move bytes a count or a negated errno value.
class Socket final : public Stream, public std::enable_shared_from_this<Socket> {
 public:
  using Stream::Stream;

  int bind(const wire::Endpoint& endpoint);
  int listen();
  std::shared_ptr<Socket> accept();
  /// Only chooses its own address, as `connect` does for a datagram socket.
  void aim_at(const wire::Endpoint& endpoint);
  void connect();
  ssize_t write(std::string bytes) override;
  ssize_t read(std::span<const iovec> into) override;
  void shut_down() override;
  void close() override;
  /// As a middlebox does, to both ends.
  void reset_both_ends();

  [[nodiscard]] std::uint32_t events() const override;
  [[nodiscard]] std::size_t unread_bytes() const override { return unread_.size(); }
  [[nodiscard]] bool is_connected() const { return state_ == State::connected; }
  [[nodiscard]] const wire::Endpoint& local() const { return local_; }
  [[nodiscard]] const wire::Endpoint& remote() const { return remote_; }
  [[nodiscard]] std::size_t callers() const { return backlog_.size(); }
  [[nodiscard]] std::size_t unacknowledged_bytes() const { return written_ - acknowledged_; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const { return acknowledged_; }
  [[nodiscard]] Duration round_trip() const;

  bool is_datagram = false;
  bool resets_on_close = false;
  bool defers_accept = false;

 private:
  enum class State : std::uint8_t { fresh, listening, connecting, connected, broken };

  struct Packet {
    enum class Kind : std::uint8_t { call, answer, data, end, reset };
    Kind kind;
    std::string bytes{};
    Time arrives_at{};
  };

  void send(Packet packet);
  void deliver_at(Time time);
  void deliver();
  void call_listener();
  void take(const Packet& packet);
  void enter_backlog();
  void break_with(int error);
  [[nodiscard]] Host& host() const { return owner_.host; }

  State state_ = State::fresh;
  wire::Endpoint local_{};
  wire::Endpoint remote_{};
  Host* remote_host_ = nullptr;
  /// Empty once that has been closed, and has nothing left to send.
  std::weak_ptr<Socket> peer_;
  std::shared_ptr<Socket> listener_;  ///< Until this is in its backlog.
  std::deque<std::shared_ptr<Socket>> backlog_;
  std::deque<Packet> outgoing_;
  std::string unread_;
  std::uint64_t written_ = 0;
  std::uint64_t acknowledged_ = 0;
  unsigned retries_ = 0;
  int error_ = 0;
  bool is_delivering_ = false;
  bool has_sent_end_ = false;
  bool has_got_end_ = false;
  bool is_closed_ = false;
};

}  // namespace landfall::sim::plane
