#pragma once

#include <absl/container/inlined_vector.h>

#include "tests/sim/world/world.hpp"

namespace landfall::sim {

class Tcp;

/// A thread that sleeps in a level-triggered poller, and takes a turn each time that it wakes.
class Loop {
 public:
  struct Event {
    protocol::Token token;
    bool readable;
    bool writable;
  };
  using Events = absl::InlinedVector<Event, 8>;

  Loop(World& world, Function<void(const Events&)> turn) : world_(world), turn_(std::move(turn)) {}

  void wake();
  void wake_by(Time deadline);
  void set_paused(bool paused);
  /// Idle workers take this loop's turns. One that is stopped as it leads delays a turn until the
  /// loop's own thread checks, which it does this often.
  void share_with_workers(Duration check_period) { check_period_ = check_period; }
  void mark_as_mover() { is_mover_ = true; }
  [[nodiscard]] bool is_mover() const { return is_mover_; }
  [[nodiscard]] Events poll() const;

  void add(Tcp& socket) { sockets_.push_back(&socket); }
  void remove(Tcp& socket) { std::erase(sockets_, &socket); }

 private:
  void run();

  World& world_;
  Function<void(const Events&)> turn_;
  std::vector<Tcp*> sockets_;
  Time timer_ = never;
  Duration check_period_{};
  bool woken_ = false;
  bool scheduled_ = false;
  bool in_turn_ = false;
  bool has_more_ =
      false;  ///< A turn that leaves work is followed by the control thread, not a worker.
  bool paused_ = false;
  bool is_mover_ = false;
};

}  // namespace landfall::sim
