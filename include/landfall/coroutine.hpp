#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <utility>
#include <vector>

#include "landfall/channel.hpp"
#include "landfall/collectives.hpp"
#include "landfall/store.hpp"
#include "landfall/unawaited.hpp"

namespace landfall {

/// An operation that is already posted, for one `co_await` that yields its `Completion`.
///
/// The coroutine resumes as a job of the ready queue, or carries straight on if that job has run.
/// Dropping a `Pending` does not cancel the operation, which still borrows its buffer. A failure
/// that no `co_await` takes is reported as if the operation had no callback.
class [[nodiscard]] Pending {
 public:
  /// Calls `post` with the callback to post with: `Pending([&](Callback done) { ... })`.
  /// If `post` returns an error, as `send_copy` may, that is the result. If the callback is
  /// destroyed without running, the result is `cancelled`.
  template <std::invocable<Callback> Post>
  explicit Pending(Post post) {
    using Returned = std::invoke_result_t<Post, Callback>;
    Callback callback = resumer_of(state_);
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
  Pending& operator=(Pending&& other) noexcept {
    Pending dropped(std::move(other));
    std::swap(state_, dropped.state_);
    std::swap(id_, dropped.id_);
    return *this;
  }
  ~Pending() {
    if (!state_) return;
    state_->drop();
    if (id_ != OperationId::none && !state_->other_side_came) disown(id_);
  }

  /// For `Channel::cancel`.
  [[nodiscard]] OperationId id() const { return id_; }

  auto operator co_await() const { return Awaiter{state_.get()}; }

 private:
  using State = detail::Awaited;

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
    Completion await_resume() const {
      state->leave_unheard = {};
      return std::move(state->result);
    }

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

inline Pending async_barrier(Collectives& group, CollectiveOptions options = {}) {
  return Pending([&](Callback done) { group.barrier(std::move(done), options); });
}

template <LastingRange R, typename How>
Pending async_allreduce(Collectives& group, R&& values, How how, CollectiveOptions options = {}) {
  return Pending([&](Callback done) {
    group.allreduce(std::forward<R>(values), std::move(how), std::move(done), options);
  });
}

template <LastingRange R, typename How>
Pending async_reduce_scatter(Collectives& group, R&& values, std::span<const std::size_t> counts,
                             How how, CollectiveOptions options = {}) {
  return Pending([&](Callback done) {
    group.reduce_scatter(std::forward<R>(values), counts, std::move(how), std::move(done), options);
  });
}

template <LastingRange R>
Pending async_all_gather(Collectives& group, R&& values, std::span<const std::size_t> counts,
                         CollectiveOptions options = {}) {
  return Pending([&](Callback done) {
    group.all_gather(std::forward<R>(values), counts, std::move(done), options);
  });
}

template <LastingRange R, typename How>
Pending async_reduce(Collectives& group, const Sources& contributors, Tag tag, R&& tile, How how,
                     PostOptions options = {}) {
  return Pending([&](Callback done) {
    group.reduce(contributors, tag, std::forward<R>(tile), std::move(how), std::move(done),
                 options);
  });
}

template <LastingRange R, typename How>
Pending async_contribute(Collectives& group, Rank owner, Tag tag, R&& values, How how,
                         PostOptions options = {}) {
  return Pending([&](Callback done) {
    group.contribute(owner, tag, std::forward<R>(values), std::move(how), std::move(done), options);
  });
}

/// A get that is already posted, for one `co_await` that yields its `Completion` and its blocks:
///
///     auto [done, tile] = co_await async_get(store, owner, key);
template <typename Blocks>
class [[nodiscard]] PendingGet {
 public:
  /// Calls `post` with the callback to get with.
  template <std::invocable<Function<void(Completion, Blocks)>> Post>
  explicit PendingGet(Post post)
      : pending_([&](Callback resume) {
          id_ = post([place = blocks_, resume = std::move(resume)](Completion done,
                                                                   Blocks blocks) mutable {
            *place = std::move(blocks);
            resume(std::move(done));
          });
        }) {}

  /// For `Store::cancel`.
  [[nodiscard]] GetId id() const { return id_; }

  auto operator co_await() const {
    using Base = decltype(pending_.operator co_await());
    struct Awaiter : Base {
      std::pair<Completion, Blocks> await_resume() const {
        return {Base::await_resume(), std::move(*blocks)};
      }
      Blocks* blocks;
    };
    return Awaiter{pending_.operator co_await(), blocks_.get()};
  }

 private:
  std::shared_ptr<Blocks> blocks_ = std::make_shared<Blocks>();
  GetId id_ = GetId::none;
  Pending pending_;
};

inline PendingGet<Pinned> async_get(const Store& store, Rank owner, BlockKey key,
                                    GetOptions options = {}) {
  return PendingGet<Pinned>(
      [&](Store::GetCallback done) { return store.get(owner, key, std::move(done), options); });
}

inline PendingGet<std::vector<Pinned>> async_get_all(const Store& store,
                                                     std::vector<BlockName> blocks,
                                                     GetOptions options = {}) {
  return PendingGet<std::vector<Pinned>>([&](Store::GetAllCallback done) {
    return store.get_all(std::move(blocks), std::move(done), options);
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
