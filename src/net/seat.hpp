#pragma once

#include <optional>
#include <span>
#include <vector>

#include "net/crowding.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// The part of `cores` for one of the movers, which counts from 0. No two parts overlap unless
/// there are too few cores, and none has `avoided` unless there is no other. Nor has any the core
/// of a chain, if that leaves one for each mover.
std::vector<unsigned> part_of(std::span<const unsigned> cores, unsigned mover, unsigned movers,
                              unsigned avoided, std::optional<unsigned> chains = std::nullopt);

/// Keeps the mover that makes it on other cores than the other progress threads and a chain, while
/// the rank is crowded. The kernel gathers threads that wake each other, and two that share a core
/// with a worker are held back for each other's time.
///
/// The control thread is never confined, so its cores are the process's, however those change.
class Seat {
 public:
  Seat(Crowding& crowding, protocol::LoopIndex loop, unsigned movers)
      : crowding_(crowding), mover_(loop - 1), movers_(movers) {}
  Seat(const Seat&) = delete;
  Seat& operator=(const Seat&) = delete;
  ~Seat();

  /// Call it often. It seldom makes a system call.
  void review(protocol::Time now);
  [[nodiscard]] bool is_apart() const { return is_apart_; }

 private:
  Crowding& crowding_;
  const unsigned mover_;
  const unsigned movers_;
  bool is_apart_ = false;
  bool was_ever_apart_ = false;  ///< Its cores then no longer grow with the process's cpuset.
  protocol::Time reviewed_at_{};
};

}  // namespace landfall::net
