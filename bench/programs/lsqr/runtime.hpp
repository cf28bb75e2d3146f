#pragma once

#include <functional>
#include <future>
#include <span>

#include "landfall/collectives.hpp"
#include "member.hpp"

namespace lsqr {

using landfall::programs::on_success;
using Task = std::function<void()>;

/// A task scheduler and a way to move blocks: all that the solver knows of Landfall. Any task may
/// call it, and each `then` runs as a task. A failure ends the process.
class Runtime {
 public:
  [[nodiscard]] unsigned rank() const { return self_.node.rank(); }
  [[nodiscard]] unsigned size() const { return self_.node.size(); }

  void spawn(Task task) { self_.pool.submit(std::move(task)); }
  void send(unsigned peer, unsigned tag, std::span<const double> block, Task then) const {
    self_.node.send(peer, tag, block, on_success(std::move(then)));
  }
  void receive(unsigned peer, unsigned tag, std::span<double> block, Task then) const {
    self_.node.receive(peer, tag, block, on_success(std::move(then)));
  }
  /// Replaces `value` with its sum over all ranks.
  void sum(double& value, Task then) {
    self_.node.collectives().allreduce(std::span(&value, 1), landfall::Reduce::sum,
                                       on_success(std::move(then)));
  }

  /// Spawns `first`, and returns once some task has called `finish`.
  void run(Task first) {
    spawn(std::move(first));
    finished_.get_future().wait();
  }
  void finish() { finished_.set_value(); }

 private:
  std::promise<void> finished_;
  landfall::programs::Member self_{landfall::programs::usable_cores()};
};

}  // namespace lsqr
