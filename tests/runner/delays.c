// Preloaded by `--shake`. It puts threads to sleep at random, as a busy host would, so that a test
// which only assumes an order meets the other one. A thread loses at most 0.1 s and a twentieth of
// its time, so a promised deadline should still hold.

#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { first_allowance_us = 100000, share_of_time = 20 };

static uint64_t seed;  // Zero until the process has started.

static __thread struct {
  uint64_t random;
  int64_t began_us;
  int64_t slept_us;
} thread __attribute__((tls_model("initial-exec")));

// SplitMix64.
static uint64_t draw(void) {
  uint64_t mixed = thread.random += 0x9e3779b97f4a7c15;
  mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
  mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
  return mixed ^ (mixed >> 31);
}

static int64_t now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// Sleeps in one call of so many, for 32 us to 65 ms. Each power of two is equally likely.
static void delay(unsigned one_in) {
  if (seed == 0) return;
  if (thread.began_us == 0) {
    // In a test's own namespace, the ids of its threads repeat from run to run.
    thread.random = seed << 32 | (uint64_t)gettid();
    thread.began_us = now_us();
    one_in = 2;
  }
  if (draw() % one_in != 0) return;
  const int64_t least_us = 32 << draw() % 11;
  const int64_t sleep_us = least_us + (int64_t)(draw() % (uint64_t)least_us);
  const int64_t allowed_us = first_allowance_us + (now_us() - thread.began_us) / share_of_time;
  if (thread.slept_us + sleep_us > allowed_us) return;
  thread.slept_us += sleep_us;
  const int saved = errno;
  clock_nanosleep(CLOCK_MONOTONIC, 0, &(struct timespec){.tv_nsec = sleep_us * 1000}, NULL);
  errno = saved;
}

__attribute__((constructor)) static void start(void) {
  const char* const text = secure_getenv("TEST_SHAKE_SEED");
  seed = text == NULL ? 0 : strtoull(text, NULL, 10) + 1;
  delay(2);
}

// None of these calls takes more than seven arguments, and each is an integer or a pointer.
typedef long Call(long, long, long, long, long, long, long);

// The address is found at the start, since `dlsym` is not safe in a signal handler.
#define DELAY_AROUND(name, one_in)                                              \
  static Call* real_##name;                                                     \
  __attribute__((constructor)) static void find_##name(void) {                  \
    real_##name = (Call*)dlsym(RTLD_NEXT, #name);                               \
  }                                                                             \
  Call delayed_##name __asm__(#name);                                           \
  long delayed_##name(long a, long b, long c, long d, long e, long f, long g) { \
    if (real_##name == NULL) find_##name();                                     \
    delay(one_in);                                                              \
    const long result = real_##name(a, b, c, d, e, f, g);                       \
    delay(one_in);                                                              \
    return result;                                                              \
  }

DELAY_AROUND(pthread_create, 4)
DELAY_AROUND(pthread_mutex_unlock, 256)
DELAY_AROUND(syscall, 16)  // Futexes, which include a scenario's marks.
DELAY_AROUND(nanosleep, 4)
DELAY_AROUND(epoll_wait, 32)
DELAY_AROUND(poll, 16)
DELAY_AROUND(connect, 8)
DELAY_AROUND(accept4, 8)
DELAY_AROUND(send, 32)
DELAY_AROUND(sendmsg, 32)
DELAY_AROUND(recv, 32)
DELAY_AROUND(recvmsg, 32)
DELAY_AROUND(write, 32)
DELAY_AROUND(fsync, 4)
DELAY_AROUND(rename, 4)
DELAY_AROUND(link, 4)
DELAY_AROUND(kill, 4)
