// Calls that would wait in real time, or start something that takes no turns. The simulated code
// makes none of them today. One that it begins to make ends the schedule, and says so.

#include <cstdio>
#include <cstdlib>

#include "tests/sim/plane/host/calls.hpp"

namespace landfall::sim::plane {
namespace {

[[noreturn]] void refuse(const char* name) {
  fmt::print(stderr, "{} is not simulated: add it to tests/sim/plane/host\n", name);
  std::abort();
}

}  // namespace

// None takes more than six arguments, and each of those travels in a register.
#define MISSING_HOST_CALL(name)                                                                 \
  HOST_CALL(name, long, (long a, long b, long c, long d, long e, long f), (a, b, c, d, e, f)) { \
    refuse(#name);                                                                              \
  }

MISSING_HOST_CALL(accept)
MISSING_HOST_CALL(clock_nanosleep)
MISSING_HOST_CALL(fork)
MISSING_HOST_CALL(getaddrinfo)
MISSING_HOST_CALL(pause)
MISSING_HOST_CALL(posix_spawn)
MISSING_HOST_CALL(posix_spawnp)
MISSING_HOST_CALL(ppoll)
MISSING_HOST_CALL(pthread_cond_timedwait)
MISSING_HOST_CALL(select)
MISSING_HOST_CALL(sem_timedwait)
MISSING_HOST_CALL(sleep)
MISSING_HOST_CALL(usleep)

}  // namespace landfall::sim::plane
