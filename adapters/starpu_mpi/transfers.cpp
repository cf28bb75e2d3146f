#include "transfers.hpp"

#include "mpi_progress.hpp"

namespace landfall::starpu_mpi {

void Transfers::begin(starpu_data_handle_t handle, starpu_data_access_mode mode,
                      bool keeps_task_order, Function<void()> on_ready) {
  add_pending(1);
  add_unready(1);
  auto count_as_ready = [this, mode, on_ready = std::move(on_ready)]() mutable {
    if (mode == STARPU_R) {
      any_has_ended_since_ = false;
      last_send_at_ = Clock::now();
    }
    add_unready(-1);
    on_ready();
  };
  starpu_data_acquire_on_node_cb_sequential_consistency(
      handle, STARPU_MAIN_RAM, mode, [](void* job) { static_cast<Job*>(job)->run(); },
      Job::from(std::move(count_as_ready)), keeps_task_order ? 1 : 0);
}

void Transfers::finish(Function<void()> then) {
  any_has_ended_since_ = true;
  then();
  add_pending(-1);
}

Transfers::Counts Transfers::counts() {
  const std::lock_guard lock(mutex_);
  return counts_;
}

NewWork Transfers::new_work() {
  using namespace std::chrono_literals;
  if (counts().unready > 0) return NewWork::likely;
  const Clock::time_point sent_at = last_send_at_;
  if (any_has_ended_since_ && ProgramWaits::for_a_send_since(sent_at)) return NewWork::none;
  // StarPU needs only microseconds, but a thread may lose its core between two calls.
  const Clock::duration age = Clock::now() - sent_at;
  if (age >= 100ms) return NewWork::none;
  return age < 1ms ? NewWork::likely : NewWork::unlikely;
}

std::vector<Rank> Transfers::awaited_peers() { return peers_with_any(resting_by_peer_); }

std::vector<Rank> Transfers::full_peers() { return peers_with_any(over_budget_by_peer_); }

std::vector<Rank> Transfers::peers_with_any(const std::map<Rank, std::int64_t>& counts) {
  const std::lock_guard lock(mutex_);
  std::vector<Rank> peers;
  for (const auto& [peer, count] : counts) {
    if (count > 0) peers.push_back(peer);
  }
  return peers;
}

void Transfers::add_pending(int number) {
  const std::lock_guard lock(mutex_);
  counts_.pending += number;
  note_a_change();
}

void Transfers::add_resting(Rank peer, int number, bool is_over_budget) {
  const std::lock_guard lock(mutex_);
  counts_.resting += number;
  if (is_over_budget) {
    counts_.over_budget += number;
    over_budget_by_peer_[peer] += number;
  }
  resting_by_peer_[peer] += number;
  note_a_change();
}

void Transfers::add_unready(int number) {
  const std::lock_guard lock(mutex_);
  counts_.unready += number;
  note_a_change();
}

void Transfers::note_a_change() {
  ++counts_.changes;
  if (counts_.pending == counts_.resting) all_rest_.notify_all();
}

void Transfers::wait_for_a_change(const Counts& before, std::chrono::milliseconds limit) {
  std::unique_lock lock(mutex_);
  all_rest_.wait_for(lock, limit, [&] { return counts_.changes != before.changes; });
}

Transfers::Counts Transfers::wait(bool may_rest) {
  const ProgramWaits waits;
  std::unique_lock lock(mutex_);
  std::uint64_t changes_before = 0;
  do {
    all_rest_.wait(lock, [&] { return counts_.pending == (may_rest ? counts_.resting : 0); });
    changes_before = counts_.changes;
    lock.unlock();
    starpu_task_wait_for_all();
    lock.lock();
  } while (counts_.changes != changes_before);
  return counts_;
}

}  // namespace landfall::starpu_mpi
