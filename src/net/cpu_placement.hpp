#pragma once

#include <atomic>
#include <vector>

#include "protocol/base/host.hpp"

namespace landfall::net {

/// Keeps a node's progress threads on different cores, without pinning them.
///
/// When workers keep every core busy, the kernel tends to put the progress threads on one. Together
/// they exceed their fair share of it, and then wait for the next scheduler tick. So a mover that
/// finds another progress thread on its core migrates to a free one.
class CpuPlacement {
 public:
  explicit CpuPlacement(unsigned loops) : claims_(loops) {}

  /// Each loop's thread calls this before it sleeps. It claims the current core, or migrates.
  void update(protocol::LoopIndex loop, protocol::Time now);

 private:
  struct alignas(64) Claim {
    std::atomic<unsigned> core{0};
    std::atomic<protocol::Time> expires_at{};
    protocol::Time next_move_at{};
  };

  std::vector<Claim> claims_;
};

}  // namespace landfall::net
