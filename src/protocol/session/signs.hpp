#pragma once

#include <utility>
#include <vector>

#include "protocol/health/health.hpp"
#include "protocol/node_context.hpp"

namespace landfall::protocol {

/// Collects the signs of life that a turn comes across, and gives them to Health in one command.
class Signs {
 public:
  explicit Signs(const NodeContext& context) : context_(context) {}

  /// `at` is on the host's clock.
  void note(const Peer& peer, Health::Sign::Kind kind, Time at) {
    if (!context_.is_self(peer)) signs_.push_back({kind, peer.rank(), peer.member.life, at});
  }

  void pass_on() {
    if (signs_.empty()) return;
    context_.host.tell_health(
        [signs = std::exchange(signs_, {})](Health& health) {
          for (const Health::Sign& sign : signs) health.note_sign(sign);
        },
        /*is_urgent=*/false);
  }

 private:
  const NodeContext& context_;
  std::vector<Health::Sign> signs_;
};

}  // namespace landfall::protocol
