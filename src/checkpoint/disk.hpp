#pragma once

#include <memory>
#include <string>

#include "checkpoint/errand.hpp"
#include "checkpoint/waiter.hpp"
#include "store/side_thread.hpp"

namespace landfall::checkpoint {

/// Runs work on files on the thread `lf-disk`, since a file server may never answer. A slow one is
/// waited for while the view lasts. After that its thread is left behind, like a paused process.
class Disk {
 public:
  Disk(Channel node, Waiter waiter) : node_(std::move(node)), waiter_(std::move(waiter)) {}

  /// Throws what `work` throws, or as `Waiter::require_view` does. `work` may outlive the call, so
  /// it must own what it uses. It begins at `path`.
  void run(const std::string& path, Function<void(Errand&)> work);

 private:
  Channel node_;
  Waiter waiter_;
  std::shared_ptr<store::SideThread> thread_;
};

}  // namespace landfall::checkpoint
