// Threads, their waits for each other, and time.

#include <linux/futex.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "tests/sim/plane/host/calls.hpp"

namespace landfall::sim::plane {
namespace {

/// From the steady clock to the wall clock.
constexpr Duration wall_offset = 500'000h;

Scheduler& world() { return Scheduler::instance(); }

int wait_for_condition(const void* condition, pthread_mutex_t* mutex, Time deadline) {
  pthread_mutex_unlock(mutex);
  const bool is_in_time = world().wait_on(condition, deadline);
  pthread_mutex_lock(mutex);
  return is_in_time ? 0 : ETIMEDOUT;
}

int wait_for_semaphore(sem_t* semaphore, Time deadline) {
  while (sem_trywait(semaphore) != 0) {
    if (!world().wait_on(semaphore, deadline)) return result_of(ETIMEDOUT);
  }
  return 0;
}

bool wait_for_futex(const unsigned* futex, unsigned value, Time deadline) {
  return __atomic_load_n(futex, __ATOMIC_SEQ_CST) != value || world().wait_on(futex, deadline);
}

Time deadline_of(clockid_t clock, const timespec& time) {
  return Time(duration_of(time) - (clock == CLOCK_REALTIME ? wall_offset : 0s));
}

}  // namespace

HOST_CALL(clock_gettime, int, (clockid_t clock, timespec* time), (clock, time)) {
  Duration now = world().read_clock().time_since_epoch();
  if (clock == CLOCK_REALTIME) now += wall_offset;
  if (clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) now = {};
  *time = {now / 1s, (now % 1s).count()};
  return 0;
}

// std::chrono::steady_clock::now and system_clock::now.
HOST_CALL(_ZNSt6chrono3_V212steady_clock3nowEv, std::int64_t, (), ()) {
  return world().read_clock().time_since_epoch().count();
}

HOST_CALL(_ZNSt6chrono3_V212system_clock3nowEv, std::int64_t, (), ()) {
  return (world().read_clock().time_since_epoch() + wall_offset).count();
}

HOST_CALL(nanosleep, int, (const timespec* time, timespec* left), (time, left)) {
  world().sleep_for(duration_of(*time));
  return 0;
}

HOST_CALL(sched_yield, int, (), ()) { return 0; }

HOST_CALL(pthread_create, int,
          (pthread_t * handle, const pthread_attr_t* attributes, void* (*body)(void*), void* data),
          (handle, attributes, body, data)) {
  *handle = world().start_thread(*Scheduler::caller(), [=] { body(data); });
  return 0;
}

HOST_CALL(pthread_join, int, (pthread_t handle, void** result), (handle, result)) {
  world().join_thread(handle);
  return 0;
}

HOST_CALL(pthread_detach, int, (pthread_t handle), (handle)) {
  world().detach_thread(handle);
  return 0;
}

// std::thread's constructor, join and detach. The object is nothing but its handle.
// clang-format off
HOST_CALL(_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE,
          void, (pthread_t* self, std::thread::_State_ptr* body, void* unused), (self, body, unused)) {
  const std::shared_ptr<std::thread::_State> state = std::move(*body);
  *self = world().start_thread(*Scheduler::caller(), [state] { state->_M_run(); });
}
// clang-format on

HOST_CALL(_ZNSt6thread4joinEv, void, (pthread_t * self), (self)) {
  world().join_thread(*self);
  *self = {};
}

HOST_CALL(_ZNSt6thread6detachEv, void, (pthread_t * self), (self)) {
  world().detach_thread(std::exchange(*self, {}));
}

HOST_CALL(pthread_mutex_lock, int, (pthread_mutex_t * mutex), (mutex)) {
  while (pthread_mutex_trylock(mutex) != 0) world().wait_on(mutex);
  return 0;
}

HOST_CALL(pthread_mutex_unlock, int, (pthread_mutex_t * mutex), (mutex)) {
  world().wake(mutex);
  return __real_pthread_mutex_unlock(mutex);
}

HOST_CALL(pthread_cond_wait, int, (pthread_cond_t * condition, pthread_mutex_t* mutex),
          (condition, mutex)) {
  return wait_for_condition(condition, mutex, never);
}

HOST_CALL(pthread_cond_clockwait, int,
          (pthread_cond_t * condition, pthread_mutex_t* mutex, clockid_t clock,
           const timespec* time),
          (condition, mutex, clock, time)) {
  return wait_for_condition(condition, mutex, deadline_of(clock, *time));
}

HOST_CALL(pthread_cond_signal, int, (pthread_cond_t * condition), (condition)) {
  world().wake(condition);
  return 0;
}

HOST_CALL(pthread_cond_broadcast, int, (pthread_cond_t * condition), (condition)) {
  world().wake(condition);
  return 0;
}

// std::condition_variable::wait, notify_one and notify_all.
HOST_CALL(_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE, void,
          (std::condition_variable * self, std::unique_lock<std::mutex>* lock), (self, lock)) {
  wait_for_condition(self->native_handle(), lock->mutex()->native_handle(), never);
}

HOST_CALL(_ZNSt18condition_variable10notify_oneEv, void, (std::condition_variable * self), (self)) {
  world().wake(self->native_handle());
}

HOST_CALL(_ZNSt18condition_variable10notify_allEv, void, (std::condition_variable * self), (self)) {
  world().wake(self->native_handle());
}

HOST_CALL(sem_wait, int, (sem_t * semaphore), (semaphore)) {
  return wait_for_semaphore(semaphore, never);
}

HOST_CALL(sem_clockwait, int, (sem_t * semaphore, clockid_t clock, const timespec* time),
          (semaphore, clock, time)) {
  return wait_for_semaphore(semaphore, deadline_of(clock, *time));
}

HOST_CALL(sem_post, int, (sem_t * semaphore), (semaphore)) {
  world().wake(semaphore);
  return __real_sem_post(semaphore);
}

// What std::future waits with: _M_futex_notify_all, _M_futex_wait_until and its steady form.
HOST_CALL(_ZNSt28__atomic_futex_unsigned_base19_M_futex_notify_allEPj, void, (unsigned* futex),
          (futex)) {
  world().wake(futex);
}

// clang-format off
HOST_CALL(_ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE,
          bool, (void* self, unsigned* futex, unsigned value, bool is_timed, long s, long ns),
          (self, futex, value, is_timed, s, ns)) {
  return wait_for_futex(futex, value, is_timed ? deadline_of(CLOCK_REALTIME, {s, ns}) : never);
}

HOST_CALL(_ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE,
          bool, (void* self, unsigned* futex, unsigned value, bool is_timed, long s, long ns),
          (self, futex, value, is_timed, s, ns)) {
  return wait_for_futex(futex, value, is_timed ? deadline_of(CLOCK_MONOTONIC, {s, ns}) : never);
}
// clang-format on

/// std::atomic waits with it. Linux's calling conventions pass these as they do a variable list.
HOST_CALL(syscall, long, (long number, long a, long b, long c, long d, long e, long f),
          (number, a, b, c, d, e, f)) {
  if (number != SYS_futex) return result_of(ENOSYS);
  const auto* const futex = reinterpret_cast<const unsigned*>(a);
  if ((static_cast<int>(b) & FUTEX_CMD_MASK) == FUTEX_WAKE) {
    world().wake(futex);
  } else {
    wait_for_futex(futex, static_cast<unsigned>(c), never);
  }
  return 0;
}

}  // namespace landfall::sim::plane
