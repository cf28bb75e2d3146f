#pragma once

#include <absl/functional/function_ref.h>
#include <semaphore.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "net/poller.hpp"
#include "protocol/base/list.hpp"

namespace landfall::net {

/// Shares the engine's turns between the control thread and idle workers.
///
/// Each thread sleeps in a poller of its own, which contains the engine's. Only the leader's entry
/// is armed, so an event wakes one thread, and the lead passes to a sleeper without waking it. The
/// control thread leads when no worker sleeps here, and does all work that is longer than a turn.
///
/// A lock keeps turns apart, whoever leads. A worker holds it only as a progress thread would: with
/// signals blocked, and at no lower a priority. A leader that is stopped outside a turn loses the
/// lead when the control thread next checks.
class LeaderFollowers {
 public:
  /// What came of a worker's turn.
  struct Outcome {
    bool needs_control_thread = false;
    /// A stand-in has taken over the turn, and the lock with it.
    bool was_displaced = false;
  };

  /// One worker's place.
  class Sleeper {
   public:
    /// Throws if there are no descriptors.
    explicit Sleeper(LeaderFollowers& group);
    ~Sleeper();

    /// As `IdleWait`.
    void sleep();
    bool wake();

   private:
    friend LeaderFollowers;

    LeaderFollowers& group_;
    Poller poller_{Poller::Timer::none};
    std::atomic<bool> is_woken_{false};
    std::atomic<bool> is_asleep_{false};
    std::atomic<bool> is_in_turn_{false};
    std::atomic<bool> should_follow_{false};
    bool may_lead_ = false;
    protocol::ListHook following_;
  };

  /// The control thread has the lock at first. `take_turn` is called only with it.
  LeaderFollowers(Poller& events, protocol::Duration check_period, int control_nice,
                  std::function<Outcome()> take_turn);

  // For the control thread. It has the lock before and after each call, and not during it.

  /// Returns when there is work that no worker does.
  void await_events();
  /// Runs `pause`, during which a worker that goes idle takes a turn at once.
  void while_pausing(absl::FunctionRef<void()> pause);

  /// Whether a worker has been woken and has yet to run, as when a signal handler holds it.
  [[nodiscard]] bool has_late_worker() const { return unanswered_wakes_ > 0; }

  /// The control thread keeps the lock for good, and `events` and `take_turn` are not used again.
  void end();
  /// Also for the stand-in that has taken over a worker's turn.
  void unlock() { sem_post(&turn_); }

 private:
  void rest(bool is_pausing);
  void resume(bool leader_is_stuck);
  /// Returns true if the worker leads, and posts have been waiting for the end of a pause.
  bool follow(Sleeper& worker);
  void lead(Sleeper& worker);
  void leave(Sleeper& worker);

  // These need `mutex_`.
  void pass_over_leader();
  void promote(Poller& sleeper);
  void promote_next();
  void arm(Poller& sleeper, bool wanted);

  enum class Control { working, pausing, asleep, ended };

  Poller& events_;
  const std::chrono::milliseconds check_period_;
  const int control_nice_;
  std::function<Outcome()> take_turn_;
  Poller control_poller_{Poller::Timer::none};
  sem_t turn_{};  ///< Not a mutex, since a stand-in inherits it.

  std::mutex mutex_;
  Control control_ = Control::working;
  protocol::List<Sleeper, &Sleeper::following_>
      followers_;  ///< With the leader, if it is a worker.
  Poller* leader_ = &control_poller_;
  bool is_armed_ = false;  ///< False once the leader's entry is known to have fired.
  std::atomic<unsigned> members_{0};
  std::atomic<int> unanswered_wakes_{0};
};

}  // namespace landfall::net
