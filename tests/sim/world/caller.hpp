#pragma once

#include <optional>

#include "tests/sim/world/network.hpp"
#include "wire/handshake.hpp"

namespace landfall::sim {

/// A handshake made from outside any engine, as a replacement's fence or a stranger's call is.
class Caller {
 public:
  Caller(Network& network, Station& from, const wire::Endpoint& to, wire::Letter letter,
         const wire::Secret& secret, Function<void(const wire::Greeting&)> on_answer);

  /// The first handshake is with a relay, and this letter's follows if that accepts.
  void continue_with(wire::Letter letter) { next_letter_ = std::move(letter); }

  [[nodiscard]] bool is_connected() const { return socket_ && socket_->is_connected(); }
  [[nodiscard]] bool is_waiting() const { return socket_ && !answered_; }
  /// Set once it has come whole and unharmed.
  [[nodiscard]] const std::optional<wire::Letter>& answer() const { return answer_; }
  [[nodiscard]] int error() const { return error_; }
  /// Seals it, and queues it to follow the greeting. What comes back after the answer is ignored.
  void send_frame(std::span<const std::byte> frame);
  void hang_up() { socket_.reset(); }

 private:
  void knock(wire::Letter letter);
  void send(std::span<const std::byte> bytes);
  void take_turn();
  void take(std::span<const std::byte> bytes);

  Loop loop_;
  const std::array<Loop*, 1> loops_{&loop_};
  std::unique_ptr<protocol::Socket> socket_;
  wire::Greeting greeting_;
  std::string report_;
  std::optional<wire::Letter> next_letter_;
  wire::Position position_{};
  wire::Secret secret_;
  Function<void(const wire::Greeting&)> on_answer_;
  std::vector<std::byte> input_;
  std::vector<std::byte> output_;
  std::optional<wire::Letter> answer_;
  int error_ = 0;
  bool greeted_ = false;
  bool answered_ = false;
};

}  // namespace landfall::sim
