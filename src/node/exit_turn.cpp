// Each thread that reports a failure leaves an exit handler in its own way. A thread-local's
// destructor would be surer, but registering one takes the loader's lock, which `dlopen` may hold.

#include "node/exit_turn.hpp"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>
#include <utility>

#include "bootstrap/notes.hpp"
#include "landfall/view.hpp"
#include "node/unawaited.hpp"

namespace landfall::detail {
namespace {

using namespace std::chrono_literals;

/// For a scheduler to wake its other workers.
constexpr int fewest_waits_ms = 100;
/// For the other callbacks to return or call `exit`. One may be waiting for the first caller's
/// lock.
constexpr int most_waits_ms = 1000;
/// In case the first caller's handlers wait for the thread that is held.
constexpr auto longest_hold = 10s;

enum class Role { none, first, held };

std::atomic<int> running = 0;  ///< Callbacks of failures, on threads that are not held.
std::atomic<bool> is_exiting = false;

thread_local int depth = 0;
thread_local bool has_handler = false;
thread_local Role role = Role::none;
thread_local int waits_ms = 0;

/// `exit` takes each handler off its list before calling it, so one that is still needed goes back.
void take_turn() {
  // Any other thread is held too, or a `main` that returns 0 would pass the first while it waits.
  if ((depth <= 0 && !is_exiting) || role == Role::held) return;
  if (role == Role::none) role = is_exiting.exchange(true) ? Role::held : Role::first;
  if (role == Role::held) {
    std::atexit(take_turn);
    running -= depth;
    std::this_thread::sleep_for(longest_hold);
  } else if (++waits_ms <= (running > depth ? most_waits_ms : fewest_waits_ms)) {
    std::atexit(take_turn);
    std::this_thread::sleep_for(1ms);
  }
}

// These are out of line, since a scheduler may resume a callback on another thread.

[[gnu::noinline]] void enter() {
  forget_origin();
  ++depth;
  ++running;
  if (!std::exchange(has_handler, true) || is_exiting) std::atexit(take_turn);
}

[[gnu::noinline]] void leave() {
  --running;
  --depth;
}

}  // namespace

void with_one_exit(absl::FunctionRef<void()> report) {
  enter();
  const absl::Cleanup on_return = leave;
  report();
}

void call_back_with_one_exit(protocol::Operation& operation) {
  if (operation.failure && calls_for_next_view(operation.failure->code))
    bootstrap::leave_note(bootstrap::Note::lost_a_peer);
  if (!operation.failure || !operation.callback) return protocol::Operation::call_back(operation);
  LeftTo left_to = operation.untold.must_be_heard() ? LeftTo::the_end_as_a_send : LeftTo::a_drain;
  if (operation.kind == protocol::Operation::Kind::receive) left_to = LeftTo::the_end_as_a_receive;
  tell_of_failure(std::move(operation.untold), left_to, operation.channel,
                  [&] { protocol::Operation::call_back(operation); });
}

bool are_others_reporting() { return running > std::max(depth, 0); }

bool is_exiting_alone() { return role == Role::first && running <= depth; }

}  // namespace landfall::detail
