#pragma once

#include <list>

#include "tests/sim/world/network.hpp"
#include "wire/handshake.hpp"

namespace landfall::sim {

/// Serves the listener of a process that is still inside `join`, or of a rogue.
class Answerer {
 public:
  Answerer(Network& network, Station& station, const wire::Secret& secret, wire::Answerer answerer);

  /// Hangs up on all, and leaves the listener to the process.
  void stop();

  /// With this, a bulk connection stays open. It gives the frame, if any, that answers each one.
  std::function<std::vector<std::byte>(const wire::Frame&)> reply_on_bulk;

 private:
  struct Call {
    std::unique_ptr<protocol::Socket> socket;
    wire::Nonce nonce{};
    std::vector<std::byte> input{};
    std::vector<std::byte> output{};
    bool is_answered = false;
    std::optional<wire::Position> position{};  ///< Of its next reply, if it stays open.
  };

  void take_turn();
  /// Returns whether the call is over.
  bool serve(Call& call);
  bool answer(Call& call) const;
  void reply(Call& call) const;

  World& world_;
  Station& station_;
  wire::Answerer answerer_;
  wire::Secret secret_;
  Loop loop_;
  const std::array<Loop*, 1> loops_{&loop_};
  std::list<Call> calls_;
};

}  // namespace landfall::sim
