#pragma once

#include <atomic>
#include <cstdint>

namespace landfall::protocol {

struct Operation;

/// Lets another thread take the Engine from a control thread that a page fault holds in a record's
/// buffer. The control thread marks each copy, and afterwards checks that it is still in charge.
///
///     calm -> doubted -> taken_over -> wary -> calm
///
/// A doubted copy that ends in time skips `taken_over`. Only a calm watch lets a copy begin, so at
/// most one thread is ever held.
class CopyWatch {
 public:
  /// Unwinds a thread that has lost the Engine. It must touch none of the Engine's state, so
  /// nothing between a turn and a copy may be `noexcept`, or have a destructor that does.
  struct Displaced {
    Operation* operation;
  };

  // For the control thread.

  [[nodiscard]] bool is_calm() const { return state_.load(relaxed) == State::calm; }

  /// `work` may touch only the operation's buffer, and memory that `Engine::take_over` leaves
  /// alone.
  void copy(Operation& operation, const auto& work) {
    copying_.store(&operation, std::memory_order_release);
    work();
    copying_.store(nullptr, std::memory_order_release);
    // A real fence would wait for the copy's cache misses. The gap between `doubt` and `take_over`
    // stands in for it: by then either that store is visible, or this load sees the doubt.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (is_calm()) [[likely]]
      return;
    State state = State::doubted;
    if (!state_.compare_exchange_strong(state, State::wary) && state == State::taken_over)
      throw Displaced{&operation};
  }

  /// After `Displaced`: returns once the Engine is this thread's again.
  void await_hand_back() const { state_.wait(State::taken_over); }

  /// Between copies, when another thread's have been slow.
  void become_wary() {
    State state = State::calm;
    state_.compare_exchange_strong(state, State::wary);
  }

  // For the watchdog. It must not call `doubt` or `calm_down` while a stand-in is running.

  [[nodiscard]] bool is_copying() const { return copying_.load() != nullptr; }
  void doubt() { state_ = State::doubted; }
  void calm_down() { state_ = State::calm; }

  // For the stand-in.

  /// Call it milliseconds after `doubt` at the soonest. Returns the operation whose copy holds the
  /// control thread, and then the Engine is the caller's. Null if the copy has ended.
  Operation* take_over() {
    Operation* const operation = copying_.load();
    State state = State::doubted;
    const bool has_won =
        operation != nullptr && state_.compare_exchange_strong(state, State::taken_over);
    return has_won ? operation : nullptr;
  }

  void hand_back() {
    state_ = State::wary;
    state_.notify_one();
  }

 private:
  enum class State : std::uint32_t { calm, doubted, taken_over, wary };

  static constexpr auto relaxed = std::memory_order_relaxed;

  alignas(64) std::atomic<Operation*> copying_{nullptr};
  std::atomic<State> state_{State::calm};
};

}  // namespace landfall::protocol
