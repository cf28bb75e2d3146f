#pragma once

#include "landfall/ready_queue.hpp"
#include "net/progress_thread.hpp"

namespace landfall::protocol {
class Engine;
}

namespace landfall::net {

/// Work for the engine that is made ahead, so that posting it cannot throw.
class Command : public Job {
 public:
  void run() noexcept final {
    abort_on_exception([this] { apply(*engine_); });
  }

 protected:
  ~Command() = default;

 private:
  friend class ControlLoop;

  virtual void apply(protocol::Engine& engine) = 0;

  protocol::Engine* engine_ = nullptr;
};

}  // namespace landfall::net
