// Preloaded, this pauses a process before it adds an entry to the log in a job folder.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

int link(const char* from, const char* to) {
  static int has_stopped;
  if (strstr(to, "/log-") && !has_stopped++) raise(SIGSTOP);
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
