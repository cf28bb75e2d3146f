#include "mpi_progress.hpp"

#include <fstream>
#include <mutex>

#include "interpose.hpp"

namespace landfall::starpu_mpi {
namespace {

using namespace std::chrono_literals;

std::mutex inside_mpi;  // So that no wait ends meanwhile.
std::atomic<int> waits{0};
std::atomic<std::chrono::steady_clock::time_point> last_wait_for_a_send{};

void probe() {
  constexpr int steps = 32;            // Each moves only a piece of a large message.
  constexpr int unlikely_tag = 32767;  // A probe that finds a message need not move anything.
  for (int step = 0, is_found = 0; step < steps; ++step)
    MPI_Iprobe(0, unlikely_tag, MPI_COMM_SELF, &is_found, MPI_STATUS_IGNORE);
}

/// MPI's own waits spin.
bool is_asleep(pid_t thread) {
  std::ifstream status(fmt::format("/proc/self/task/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) return line.ends_with("(sleeping)");
  }
  return false;
}

/// Call it under `inside_mpi`. A task or another thread may call MPI while one thread waits.
bool is_mpi_free(const Transfers::Counts& counts, bool is_in_a_barrier, bool holds_a_send,
                 pid_t starter) {
  const bool starpu_would_poll = counts.resting > counts.over_budget;
  if (starpu_would_poll) return waits > 0 || is_asleep(starter);
  if (waits == 0 || has_tasks()) return false;
  return is_in_a_barrier || (holds_a_send && is_asleep(starter));
}

}  // namespace

bool has_tasks() { return starpu_is_initialized() != 0 && starpu_task_nready() > 0; }

bool threads_may_share_mpi() {
  int level = MPI_THREAD_SINGLE;
  MPI_Query_thread(&level);
  return level == MPI_THREAD_MULTIPLE;
}

// A worker's wait says nothing about the thread that calls MPI.
ProgramWaits::ProgramWaits(bool may_await_a_send)
    : is_counted_(starpu_worker_get_id() < 0), may_await_a_send_(may_await_a_send) {
  if (is_counted_) ++waits;
}

ProgramWaits::~ProgramWaits() {
  if (!is_counted_) return;
  if (may_await_a_send_) last_wait_for_a_send = std::chrono::steady_clock::now();
  const std::lock_guard lock(inside_mpi);
  --waits;
}

bool ProgramWaits::anywhere() { return waits > 0; }

bool ProgramWaits::for_a_send_since(std::chrono::steady_clock::time_point time) {
  return last_wait_for_a_send.load() > time;
}

MpiProgress::MpiProgress(Transfers& transfers, std::function<bool()> is_in_a_barrier)
    : transfers_(transfers), is_in_a_barrier_(std::move(is_in_a_barrier)) {}

void MpiProgress::lend_a_moment() {
  if (!wants_a_moment_.exchange(false)) return;
  const ProgramWaits moment;
  enter().wait_for(10ms);  // The caller may be a callback, which the entry has to wait for.
}

void MpiProgress::pause_the_join(std::chrono::milliseconds time) {
  for (; time > 0ms; time -= 10ms) {
    std::this_thread::sleep_for(std::min(time, 10ms));
    if (!was_needed_) continue;
    const Transfers::Counts counts = transfers_.counts();
    const bool holds_a_send = counts.pending > counts.unready + counts.resting;
    const std::lock_guard lock(inside_mpi);
    if (may_share_ || is_mpi_free(counts, is_in_a_barrier_(), holds_a_send, starter_)) probe();
  }
}

std::chrono::milliseconds MpiProgress::look() {
  const bool is_needed = transfers_.counts().pending > 0 || is_in_a_barrier_();
  if (!was_needed_.exchange(is_needed) || !is_needed) return 100ms;
  wants_a_moment_ = !may_share_;
  if (!entry_.valid() || entry_.wait_for(0s) == std::future_status::ready) entry_ = enter();
  return 10ms;
}

std::future<void> MpiProgress::enter() {
  std::promise<void> done;
  std::future<void> future = done.get_future();
  transfers_.run_aside([&transfers = transfers_, may_share = may_share_, starter = starter_,
                        is_in_a_barrier = is_in_a_barrier_, done = std::move(done)]() mutable {
    // None of these can end meanwhile, since this thread ends them.
    const Transfers::Counts counts = transfers.counts();
    const std::lock_guard lock(inside_mpi);
    if (may_share || is_mpi_free(counts, is_in_a_barrier(), counts.over_budget > 0, starter))
      probe();
    done.set_value();
  });
  return future;
}

}  // namespace landfall::starpu_mpi

#define WAITS_IN(result, function, parameters, arguments) \
  extern "C" result function parameters {                 \
    const landfall::starpu_mpi::ProgramWaits waits;       \
    return LANDFALL_REPLACED(function) arguments;         \
  }

extern "C" int starpu_task_wait_for_all() {
  const landfall::starpu_mpi::ProgramWaits waits(/*may_await_a_send=*/false);
  return LANDFALL_REPLACED(starpu_task_wait_for_all)();
}

WAITS_IN(int, starpu_task_wait_for_n_submitted, (unsigned n), (n))
WAITS_IN(int, starpu_task_wait, (starpu_task * task), (task))
WAITS_IN(int, starpu_tag_wait, (starpu_tag_t id), (id))
WAITS_IN(int, starpu_data_acquire, (starpu_data_handle_t handle, starpu_data_access_mode mode),
         (handle, mode))
WAITS_IN(void, starpu_data_unregister, (starpu_data_handle_t handle), (handle))
