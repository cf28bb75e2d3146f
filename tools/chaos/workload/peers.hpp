#pragma once

#include <vector>

#include "chaos/workload/context.hpp"

namespace landfall::chaos {

/// Follows the peer events, and readmits every peer that can be.
class Peers {
 public:
  explicit Peers(Context& context);

  [[nodiscard]] RankSet live() const { return live_; }
  [[nodiscard]] bool was_replaced() const { return replaced_; }

  /// Runs `task`, unless the session with `peer` ends first and takes the peer's side with it.
  void in_this_session(Rank peer, Micros due_us, Function<void()> task);

 private:
  struct Peer {
    std::uint32_t sessions_ended = 0;
    bool wanted_back = false;
    bool readmitting = false;
  };

  void handle(const PeerEvent& event);
  void probe(Rank peer);
  void readmit_soon(Rank peer);
  void readmit(Rank peer);

  Context& context_;
  std::vector<Peer> peers_;
  RankSet live_;
  bool replaced_ = false;
};

}  // namespace landfall::chaos
