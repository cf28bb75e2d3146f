#pragma once

#include <future>
#include <mutex>

#include "checkpoint/copies.hpp"
#include "checkpoint/own_node.hpp"
#include "store/side_thread.hpp"

namespace landfall::checkpoint {

/// Before a program hears that some members are to leave, this gives the last checkpoint to those
/// that will keep copies in their place. So the save that answers the notice, for which the job
/// stands still, sends only what has changed. The work is on the thread `lf-advance`, and nothing
/// but time depends on it.
class Advance {
 public:
  Advance(const Channel& node, std::shared_ptr<Copies> copies)
      : node_(node), copies_(std::move(copies)) {}
  Advance(const Advance&) = delete;
  ~Advance() { stop(); }

  /// All members call it after a save. `gain` is how many more of this member's bytes that left
  /// unchanged than it changed. Unless the sum is positive, old copies would be of little use.
  void offer(const Group& group, const Label& last, std::int64_t gain);
  /// Waits for the thread, so the view must have ended or its waiter have been stopped.
  void stop();

 private:
  struct Offer {
    Label last{};
    std::int64_t gain = 0;
  };

  void begin_round();
  void play_round(Group& group);

  OwnNode node_;
  std::shared_ptr<Copies> copies_;
  std::optional<Group> group_;
  std::mutex mutex_;
  Offer offer_;  ///< Under `mutex_`.
  std::future<void> round_;
  std::optional<store::SideThread> thread_;
};

}  // namespace landfall::checkpoint
