// Preloaded, this pauses a process before it gives a checkpoint the number 2.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  if (strstr(to, "/checkpoint-2-")) raise(SIGSTOP);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
