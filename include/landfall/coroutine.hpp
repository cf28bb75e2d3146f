#pragma once

#include <atomic>
#include <coroutine>
#include <exception>
#include <memory>
#include <utility>

#include "landfall/channel.hpp"

namespace landfall {

/// An operation that is already posted, for one `co_await` that yields its `Completion`.
///
/// The coroutine resumes as a job of the ready queue, or carries straight on if that job has run.
/// Dropping a `Pending` does not cancel the operation, which still borrows its buffer.
class [[nodiscard]] Pending {
 public:
  /// Calls `post` with the callback to post with: `Pending([&](Callback done) { ... })`.
  /// If `post` returns an error, as `send_copy` may, that is the result. If the callback is
  /// destroyed without running, the result is `cancelled`.
  template <std::invocable<Callback> Post>
  explicit Pending(Post post) {
    using Returned = std::invoke_result_t<Post, Callback>;
    Callback callback = Resumer(state_);
    if constexpr (std::same_as<Returned, OperationId>) {
      id_ = post(std::move(callback));
    } else if constexpr (std::same_as<Returned, ErrorCode>) {
      const ErrorCode code = post(std::move(callback));
      if (code != ErrorCode::ok) state_ = refused_with(code);
    } else {
      post(std::move(callback));
    }
  }
  Pending(Pending&&) = default;
  Pending& operator=(Pending&&) = default;

  /// For `Channel::cancel`.
  [[nodiscard]] OperationId id() const { return id_; }

  auto operator co_await() const { return Awaiter{state_.get()}; }

 private:
  struct State {
    void finish() {
      if (other_side_came.exchange(true)) waiter.resume();
    }

    Completion result{.error = {ErrorCode::cancelled}, .delivery = Delivery::not_delivered};
    std::coroutine_handle<> waiter;
    /// Of the callback and the suspending coroutine, whichever comes second goes on.
    std::atomic<bool> other_side_came = false;
  };

  /// The callback. It ends the wait even if it is never called.
  class Resumer {
   public:
    explicit Resumer(std::shared_ptr<State> state) : state_(std::move(state)) {}
    Resumer(Resumer&&) noexcept = default;
    ~Resumer() {
      if (state_) state_->finish();
    }

    void operator()(Completion done) {
      state_->result = std::move(done);
      std::exchange(state_, nullptr)->finish();
    }

   private:
    std::shared_ptr<State> state_;
  };

  static std::shared_ptr<State> refused_with(ErrorCode code) {
    auto state = std::make_shared<State>();
    state->result.error = {code, std::string(meaning_of(code))};
    state->finish();
    return state;
  }

  struct Awaiter {
    [[nodiscard]] bool await_ready() const { return state->other_side_came; }
    [[nodiscard]] bool await_suspend(std::coroutine_handle<> waiter) const {
      state->waiter = waiter;
      return !state->other_side_came.exchange(true);
    }
    Completion await_resume() const { return std::move(state->result); }

    State* state;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
  OperationId id_ = OperationId::none;
};

inline Pending async_send(const Channel& channel, Rank destination, Tag tag, ConstBuffer block,
                          PostOptions options = {}) {
  return Pending([&](Callback done) {
    return channel.send(destination, tag, block, std::move(done), options);
  });
}

inline Pending async_receive(const Channel& channel, Sources sources, Tag tag, MutableBuffer buffer,
                             PostOptions options = {}) {
  return Pending([&](Callback done) {
    return channel.receive(std::move(sources), tag, buffer, std::move(done), options);
  });
}

/// A return type for programs with no coroutine type of their own. The coroutine starts at once and
/// frees itself. An exception that escapes it ends the process, as one from a callback does.
struct Detached {
  struct promise_type {  // NOLINT(readability-identifier-naming): the language chose the name
    Detached get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

}  // namespace landfall
