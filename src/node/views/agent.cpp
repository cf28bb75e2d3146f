#include "node/views/agent.hpp"

#include <pthread.h>
#include <sys/eventfd.h>

#include <system_error>

#include "bootstrap/notes.hpp"
#include "net/progress_thread.hpp"
#include "node/core.hpp"
#include "node/exit_turn.hpp"
#include "node/views/reporter.hpp"

namespace landfall::detail {

void ViewAgent::Requests::append(Requests later) {
  std::ranges::move(later.askers, std::back_inserter(askers));
  std::ranges::move(later.commits, std::back_inserter(commits));
}

void ViewAgent::start_thread() {
  bell_ = os::Descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  thread_ = net::start_spare_thread([this] {
    pthread_setname_np(pthread_self(), "lf-views");
    Reporter(*this).run();
  });
}

void ViewAgent::pledge(const std::optional<wire::Endpoint>& keeper) try {
  std::unique_lock lock(mutex_);
  if (self.generation > 0) first_keeper_ = keeper;
  if (!thread_.joinable()) start_thread();
  changed_.wait_for(lock, std::chrono::seconds(1), [this] { return has_tried_to_pledge_; });
} catch (const std::system_error&) {
  return;  // The first request tries again, and has a callback to tell.
}

void ViewAgent::ask_for_lease() try {
  const std::scoped_lock lock(mutex_);
  if (is_stopped_) return;
  if (!thread_.joinable()) start_thread();
  wants_a_lease_ = true;
  ring();
} catch (const std::system_error&) {
  return;  // The engine asks again.
}

void ViewAgent::note_pledge() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(has_tried_to_pledge_, true)) changed_.notify_all();
}

void ViewAgent::ask_for_view(Function<void(NextView)> callback) {
  bootstrap::leave_note(bootstrap::Note::uses_views);
  Requests requests;
  requests.askers.push_back(std::move(callback));
  ++askers_;
  submit(std::move(requests));
}

void ViewAgent::commit(wire::Commit commit, Callback callback) {
  Requests requests;
  requests.commits.push_back({std::move(commit), std::move(callback)});
  submit(std::move(requests));
}

void ViewAgent::submit(Requests requests) {
  Error error{ErrorCode::closed, std::string(meaning_of(ErrorCode::closed))};
  try {
    const std::scoped_lock lock(mutex_);
    if (!is_stopped_) {
      if (!thread_.joinable()) start_thread();
      submitted_.append(std::move(requests));
      return ring();
    }
  } catch (const std::system_error& failure) {
    error = {ErrorCode::no_room, std::string("cannot start a thread for views: ") + failure.what()};
  }
  fail(std::move(requests), error);
}

void ViewAgent::fail(Requests requests, const Error& error) {
  for (auto& asker : requests.askers) {
    --askers_;
    if (asker) complete(std::move(asker), {error});
  }
  const bool is_refusal =
      error.code == ErrorCode::revoked || error.code == ErrorCode::invalid_argument;
  const Delivery delivery = is_refusal ? Delivery::not_delivered : Delivery::unknown;
  for (PendingCommit& pending : requests.commits) {
    if (!pending.callback) continue;
    complete(std::move(pending.callback),
             {.error = error, .delivery = delivery, .ready_at = Clock::now()});
  }
}

void ViewAgent::queue(std::thread::id sleeper, Function<void()> work) {
  core_.command([sleeper, work = std::move(work)](protocol::Engine& engine) mutable {
    engine.ledger().add_job(
        Waking(sleeper, [work = std::move(work)]() mutable { with_one_exit([&] { work(); }); }));
  });
}

void ViewAgent::wake() {
  const std::scoped_lock lock(mutex_);
  ring();
}

void ViewAgent::ring() {
  if (std::exchange(is_woken_, true)) return;
  if (bell_) ::eventfd_write(bell_.get(), 1);
  changed_.notify_all();
}

void ViewAgent::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    ring();
    changed_.notify_all();
  }
  // That thread runs none of the program's code, and now waits for nothing.
  std::call_once(joined_, [this] {
    if (thread_.joinable()) thread_.join();
  });
  const std::scoped_lock lock(mutex_);
  bell_ = {};
}

}  // namespace landfall::detail
