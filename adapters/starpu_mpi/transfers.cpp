#include "transfers.hpp"

#include "landfall/adapters/detail/starpu_backlog.hpp"

namespace landfall::starpu_mpi {

void Transfers::begin(starpu_data_handle_t handle, starpu_data_access_mode mode,
                      bool keeps_task_order, Function<void()> on_ready) {
  {
    const std::lock_guard lock(mutex_);
    ++pending_;
    ++begun_;
  }
  starpu_data_acquire_on_node_cb_sequential_consistency(
      handle, STARPU_MAIN_RAM, mode, [](void* job) { static_cast<Job*>(job)->run(); },
      Job::from(std::move(on_ready)), keeps_task_order ? 1 : 0);
}

void Transfers::finish(Request request) {
  starpu::detail::ready_tasks.count();
  starpu_data_release_on_node(request.handle, STARPU_MAIN_RAM);
  if (!request.then) return count_down();
  run_aside([this, then = std::move(request.then)]() mutable {
    then();
    count_down();
  });
}

void Transfers::count_down() {
  const std::lock_guard lock(mutex_);
  if (--pending_ == 0) none_pending_.notify_all();
}

void Transfers::wait_for_all() {
  std::unique_lock lock(mutex_);
  std::uint64_t begun_before = 0;
  do {
    none_pending_.wait(lock, [this] { return pending_ == 0; });
    begun_before = begun_;
    lock.unlock();
    starpu_task_wait_for_all();
    lock.lock();
  } while (begun_ != begun_before);
}

}  // namespace landfall::starpu_mpi
