// Each rename succeeds and reports ENOENT, as on NFS when the request is sent twice. If TAKES_DRAFT
// is set, a cleaner removes the old name first, so the error is real.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  if (getenv("TAKES_DRAFT") != NULL)
    unlink(from);  // NOLINT(concurrency-mt-unsafe): nothing sets one
  if (renameat(AT_FDCWD, from, AT_FDCWD, to) == 0) errno = ENOENT;
  return -1;
}
