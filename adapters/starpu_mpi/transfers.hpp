#pragma once

#include <condition_variable>
#include <mutex>

#include "datatypes.hpp"
#include "landfall/channel.hpp"
#include "landfall/thread_pool.hpp"

// StarPU-MPI's programs count on a send to finish with no receive, and only the sender knows the
// size of a packed layout. So each message comes as an offer, which the receiver decides at once:
//
// - If its receive is ready, it is accepted, straight into the handle where the layout allows.
// - Otherwise it is accepted into memory of its own, if that fits the budget for early messages.
// - Otherwise, or if it is synchronous, it is "parked". The offer is rejected, and the sender sends
//   it again on a second channel. There it waits, at the sender, until the receiver has a buffer.
//
// No offer stays open, so parked messages never keep a wanted one from being offered.
//
// Offers are decided and handles released on the network thread, as StarPU-MPI does on its own.
// Any other thread would first have to win a core from StarPU's workers, which spin.
namespace landfall::starpu_mpi {

/// One send or receive of a handle.
struct Request {
  starpu_data_handle_t handle;
  Channel parking;  ///< Its communicator's.
  Rank peer;
  Tag tag;
  Function<void()> then;  ///< Runs once the handle has been released. It may be empty.
};

/// All offers share a channel, since a rank must take early messages of communicators that it has
/// yet to use. Each communicator has an even channel for its parked messages, and the next for its
/// barriers.
inline constexpr ChannelId offers_channel = 0;

/// The label of a parked transfer, which Landfall's warning about a long wait shows at both ends.
inline std::string_view why_parked(bool is_synchronous) {
  return is_synchronous ? "synchronous" : "early budget is full";
}

/// An offer's header is its parking channel, plus this if the send may finish only once its receive
/// is ready.
inline constexpr std::uint32_t synchronous = 1;

inline void check(const Completion& done) {
  if (!done.ok()) fail("{}", done.error.message);
}

/// What sends and receives share.
class Transfers {
 public:
  explicit Transfers(Datatypes& datatypes) : datatypes_(datatypes) {}

  /// Runs `on_ready` once the tasks before it allow that access, perhaps before it returns.
  void begin(starpu_data_handle_t handle, starpu_data_access_mode mode, bool keeps_task_order,
             Function<void()> on_ready);
  void finish(Request request);
  /// Returns once no transfer or task is left. Each may start the other.
  void wait_for_all();

  Datatypes& datatypes() { return datatypes_; }
  /// For the program's own code: its callbacks and its packing. That may take long, and may call
  /// MPI, which only one thread at a time may do. It runs in order.
  void run_aside(Function<void()> work) { aside_.submit(std::move(work)); }

 private:
  void count_down();

  Datatypes& datatypes_;
  std::mutex mutex_;
  std::condition_variable none_pending_;
  std::uint64_t pending_ = 0;
  std::uint64_t begun_ = 0;
  ThreadPool aside_{1};
};

}  // namespace landfall::starpu_mpi
