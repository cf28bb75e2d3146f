// Preloaded, this acts as if the wall clock had been set back by a second before each rank started.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int status = (int)syscall(SYS_clock_gettime, clock, time);
  const char* const rank = clock == CLOCK_REALTIME ? getenv("LANDFALL_RANK") : NULL;
  if (rank != NULL) time->tv_sec -= atoi(rank);
  return status;
}
