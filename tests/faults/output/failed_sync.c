// Preloaded, this fails each sync of standard output, as NFS does when a quota is full.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (descriptor != STDOUT_FILENO) return (int)syscall(SYS_fdatasync, descriptor);
  errno = EDQUOT;
  return -1;
}
