// Preloaded, this picks the moment for a signal, or slows a disk. It changes no call's result.
// While the file FAULT_ARMED exists, rank FAULT_RANK counts its calls on files below FAULT_DIR that
// are of the kind FAULT_CALLS: `flush` (fsync), `erase` (removing a file), or `clean` (removing a
// file or listing a folder).
// Before the FAULT_AT'th it does FAULT: `kill`, `stop` or `hang`. That happens once in the job, and
// leaves the file FAULT_ARMED.fired. With FAULT=slow, each such call takes FAULT_AT ms.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is(const char* name, const char* value) {
  return getenv(name) && value && strcmp(getenv(name), value) == 0;
}

static void count(const char* kind, int descriptor, const char* name) {
  static _Atomic int calls;
  char link[64], path[4096] = "";
  const int is_part_of_cleaning = strcmp(kind, "erase") == 0 && is("FAULT_CALLS", "clean");
  if (!is("FAULT_CALLS", kind) && !is_part_of_cleaning) return;
  if (!is("FAULT_RANK", getenv("LANDFALL_RANK"))) return;
  if (access(getenv("FAULT_ARMED"), F_OK) != 0) return;
  if (!name || name[0] != '/') {
    snprintf(link, sizeof link, descriptor == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/%d",
             descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return;
    name = path;
  }
  if (strncmp(name, getenv("FAULT_DIR"), strlen(getenv("FAULT_DIR"))) != 0) return;
  if (is("FAULT", "slow")) return (void)usleep(atoi(getenv("FAULT_AT")) * 1000);
  if (++calls != atoi(getenv("FAULT_AT"))) return;
  snprintf(path, sizeof path, "%s.fired", getenv("FAULT_ARMED"));
  if (close(open(path, O_CREAT | O_EXCL | O_WRONLY, 0666)) != 0) return;
  while (is("FAULT", "hang")) sleep(1);
  raise(is("FAULT", "kill") ? SIGKILL : SIGSTOP);
}

#define WRAP(type, function, parameters, arguments, ...)               \
  type function parameters {                                           \
    const int before = errno;                                          \
    count(__VA_ARGS__);                                                \
    errno = before;                                                    \
    return ((type(*) parameters)dlsym(RTLD_NEXT, #function))arguments; \
  }

WRAP(int, fsync, (int file), (file), "flush", file, NULL)
WRAP(int, fdatasync, (int file), (file), "flush", file, NULL)
WRAP(struct dirent*, readdir, (DIR * folder), (folder), "clean", dirfd(folder), NULL)
WRAP(struct dirent64*, readdir64, (DIR * folder), (folder), "clean", dirfd(folder), NULL)
WRAP(int, remove, (const char* name), (name), "erase", AT_FDCWD, name)
WRAP(int, unlink, (const char* name), (name), "erase", AT_FDCWD, name)
WRAP(int, unlinkat, (int folder, const char* name, int flags), (folder, name, flags), "erase",
     folder, name)
