#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <vector>

#include "channels.hpp"
#include "datatypes.hpp"
#include "landfall/channel.hpp"
#include "landfall/thread_pool.hpp"

// StarPU-MPI's programs count on a send to finish with no receive, and only the sender knows the
// size of a packed layout. So each message comes as an offer, which the receiver decides at once:
//
// - If its receive is ready, it is accepted, straight into the handle where the layout allows.
// - Otherwise it is accepted into memory of its own, if that fits the budget for early messages.
// - Otherwise, or if it is synchronous, it is "parked". The offer is rejected, and the sender sends
//   the message on a second channel once the receiver has a buffer and asks for it.
//
// No offer stays open, so parked messages never keep a wanted one from being offered.
//
// Offers are decided on the network thread. Handles are released on another, since StarPU pushes
// every task that becomes ready inside that call, and the network thread must answer heartbeats.
namespace landfall::starpu_mpi {

/// One send or receive of a handle.
struct Request {
  starpu_data_handle_t handle;
  ChannelId parking;  ///< Its communicator's.
  Rank peer;
  Tag tag;
  Function<void()> then;  ///< Runs at the end, and must see to the release of the handle.
  std::uint64_t* received_bytes =
      nullptr;  ///< If set, it gets the size of the message before that.
};

/// The label of a parked transfer, which Landfall's warning about a long wait shows at both ends.
inline std::string_view why_parked(bool is_synchronous) {
  return is_synchronous ? "synchronous" : "early budget is full";
}

inline void check(const Completion& done) {
  if (!done.ok()) fail("{}", done.error.message);
}

/// How likely StarPU-MPI's own thread would be not to have handed every transfer to MPI by now.
enum class NewWork : std::uint8_t { none, unlikely, likely };

/// What sends and receives share.
class Transfers {
 public:
  struct Counts {
    std::int64_t pending = 0;
    std::int64_t resting = 0;      ///< Those pending ones that only a peer's next step can move.
    std::int64_t unready = 0;      ///< Those that wait for their handles.
    std::int64_t over_budget = 0;  ///< Resting sends that their receiver has no room for.
    std::uint64_t changes = 0;
  };

  /// Runs `on_ready` once the tasks before it allow that access, perhaps before it returns.
  void begin(starpu_data_handle_t handle, starpu_data_access_mode mode, bool keeps_task_order,
             Function<void()> on_ready);
  /// Call it from `run_aside`.
  void finish(Function<void()> then);
  /// For work without a handle that barriers must wait for.
  void add_pending(int number);
  void add_resting(Rank peer, int number, bool is_over_budget = false);
  Counts counts();
  NewWork new_work();
  /// For the end of a call that StarPU-MPI's own thread would have served, after the ready sends.
  void note_handed_over() { last_send_at_ = Clock::time_point{}; }
  /// Those of the transfers that rest.
  std::vector<Rank> awaited_peers();
  /// Those that have no room for a send.
  std::vector<Rank> full_peers();

  /// Returns once no transfer or task is left. Each may start the other.
  void wait_for_all() { wait(false); }
  /// The same, but it leaves the transfers that rest.
  Counts settle() { return wait(true); }
  /// Returns once the transfers have moved on from `before` and rest again, or after `limit`.
  void wait_for_a_change(const Counts& before, std::chrono::milliseconds limit);

  /// For all that may take long or may call MPI, which only one thread at a time may do: releases,
  /// copies, packing and the program's callbacks. It runs in order.
  void run_aside(Function<void()> work) { aside_.submit(std::move(work)); }

 private:
  std::vector<Rank> peers_with_any(const std::map<Rank, std::int64_t>& counts);
  void add_unready(int number);
  void note_a_change();
  Counts wait(bool may_rest);

  std::mutex mutex_;
  std::condition_variable all_rest_;
  Counts counts_;
  std::map<Rank, std::int64_t> resting_by_peer_;
  std::map<Rank, std::int64_t> over_budget_by_peer_;
  std::atomic<Clock::time_point> last_send_at_{};
  std::atomic<bool> any_has_ended_since_{false};
  ThreadPool aside_{1};
};

}  // namespace landfall::starpu_mpi
