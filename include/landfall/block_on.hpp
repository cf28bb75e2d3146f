#pragma once

#include <future>
#include <utility>

#include "landfall/completion.hpp"
#include "landfall/wait_observer.hpp"

namespace landfall {

/// Calls `post` with a callback, sleeps until that has run, and returns its argument. It is for
/// setting up and winding down, on a thread that is not the ready queue's only worker.
template <typename Result = Completion, typename Post>
Result block_on(Post post) {
  std::promise<Result> promise;
  std::future<Result> future = promise.get_future();
  auto answer = [promise = std::move(promise)](Result result) mutable {
    promise.set_value(std::move(result));
  };
  post(detail::Waking(std::this_thread::get_id(), std::move(answer)));
  WaitObserver::wait_for(future);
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
