#pragma once

#include <memory>
#include <string>

#include "checkpoint/errand.hpp"
#include "checkpoint/waiter.hpp"
#include "store/side_thread.hpp"

namespace landfall::checkpoint {

/// Work on files that has begun. It goes on from view to view, until this is destroyed.
class Chore {
 public:
  Chore(Chore&&) noexcept = default;
  Chore& operator=(Chore&&) = delete;
  /// Abandons the work, so it reads none of the program's blocks afterwards.
  ~Chore();

  [[nodiscard]] bool is_stuck_for(Clock::duration time) const;

 private:
  friend class Disk;

  struct State {
    Errand errand;
    std::mutex mutex;
    std::optional<Error> outcome;
    Callback when_done;
  };

  explicit Chore(std::shared_ptr<store::SideThread> thread) : thread_(std::move(thread)) {}

  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::shared_ptr<store::SideThread> thread_;
};

/// Runs work on files on the thread `lf-disk`, since a file server may never answer. A slow one is
/// waited for while the view lasts. After that its thread is left behind, like a paused process.
class Disk {
 public:
  Disk(Channel node, Waiter waiter) : node_(std::move(node)), waiter_(std::move(waiter)) {}

  /// `work` may outlive the result, so it must own what it uses. It begins at `path`.
  [[nodiscard]] Chore begin(const std::string& path, Function<void(Errand&)> work);
  /// Throws what the work throws, or as `Waiter::require_view` does. It also stops waiting, with
  /// `try_again`, within a second of `is_called_off` being set.
  void await(const Chore& chore, const std::atomic<bool>* is_called_off = nullptr);
  void run(const std::string& path, Function<void(Errand&)> work) {
    await(begin(path, std::move(work)));
  }

 private:
  Channel node_;
  Waiter waiter_;
  std::shared_ptr<store::SideThread> thread_;
  std::weak_ptr<Chore::State> last_;  ///< On that thread.
};

}  // namespace landfall::checkpoint
