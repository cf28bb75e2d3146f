#pragma once

#include <concepts>
#include <future>
#include <memory>
#include <utility>

#include "landfall/completion.hpp"
#include "landfall/thread_inbox.hpp"

namespace landfall {

namespace detail {

template <typename Result>
struct Answer {
  void operator()(Result result) {
    promise.set_value(std::move(result));
    token.reset();
  }
  template <typename Blocks>
  requires std::constructible_from<Result, Completion, Blocks>
  void operator()(Completion done, Blocks blocks) {
    (*this)(Result(std::move(done), std::move(blocks)));
  }

  std::promise<Result> promise;
  std::shared_ptr<void> token;
};

}  // namespace detail

/// Calls `post` with a callback, sleeps until that has run, and returns its argument. For a get,
/// `Result` is a `std::pair` of both arguments.
///
/// A callback that is given straight to one of Landfall's calls needs no worker, so any worker may
/// wait. Other threads also wait for the earlier callbacks of a queue that keeps their order.
///
/// That goes for a `ThreadPool` of one, an `OrderedQueue`, a `starpu::Queue`, and the program's own
/// queue unless its `worker_count` is two or more or it overrides `owes_callbacks_in_order`. Such a
/// wait takes its turn in the queue, and so needs a free worker. Landfall knows the workers of the
/// program's own queue, and oneTBB's below an `OrderedQueue`, only while they are inside a
/// callback. If their tasks wait, override `has_worker`. On any other queue, earlier callbacks may
/// not have started when this returns.
template <typename Result = Completion, typename Post>
Result block_on(Post post) {
  InboxWait wait;
  detail::Answer<Result> answer{.promise = {}, .token = wait.take_token()};
  std::future<Result> future = answer.promise.get_future();
  post(detail::Waking(std::this_thread::get_id(), std::move(answer)));
  wait.run_jobs();
  return future.get();
}

/// The same, but a failure throws `Exception`.
template <typename Post>
Completion block_on_success(Post post) {
  Completion done = block_on(std::move(post));
  if (!done.ok()) throw Exception(done.error.code, done.error.message);
  return done;
}

}  // namespace landfall
