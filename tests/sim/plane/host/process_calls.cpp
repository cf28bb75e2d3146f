// What a process learns of its host, and its end. Nothing of the real host may show, or a seed
// would not replay. Plain files are the real host's.

#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "bootstrap/address.hpp"
#include "os/socket.hpp"
#include "tests/sim/plane/host/calls.hpp"
#include "tests/sim/plane/host/network.hpp"

namespace landfall::sim::plane {
namespace {

constexpr rlim_t descriptor_limit = 4096;
constexpr unsigned cores = 2;

Scheduler& world() { return Scheduler::instance(); }

/// The list's head comes first, so that `freeifaddrs` finds the whole.
struct Cards {
  std::array<ifaddrs, 2> list{};
  os::SocketAddress card;
  os::SocketAddress mask{{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 255, 255, 255, 0}}};
  os::SocketAddress loopback{{bootstrap::loopback_address}};
};

ifaddrs describe_card(const char* name, unsigned kind, const os::SocketAddress& address,
                      const os::SocketAddress& mask) {
  ifaddrs card{};
  card.ifa_name = const_cast<char*>(name);
  card.ifa_flags = IFF_UP | IFF_RUNNING | kind;
  card.ifa_addr = const_cast<sockaddr*>(address.get());
  card.ifa_netmask = const_cast<sockaddr*>(mask.get());
  return card;
}

}  // namespace

HOST_CALL(getifaddrs, int, (ifaddrs * *list), (list)) {
  auto* const cards = new Cards{.card = os::SocketAddress(Scheduler::caller()->host.endpoint(0))};
  cards->list = {describe_card("lo", IFF_LOOPBACK, cards->loopback, cards->mask),
                 describe_card("eth0", IFF_BROADCAST, cards->card, cards->mask)};
  cards->list[0].ifa_next = &cards->list[1];
  *list = cards->list.data();
  return 0;
}

HOST_CALL(freeifaddrs, void, (ifaddrs * list), (list)) { delete reinterpret_cast<Cards*>(list); }

HOST_CALL(gethostname, int, (char* name, size_t size), (name, size)) {
  *fmt::format_to_n(name, size - 1, "host{}", Scheduler::caller()->host.number).out = '\0';
  return 0;
}

HOST_CALL(getenv, char*, (const char* name), (name)) {
  auto& environment = Scheduler::caller()->environment;
  const auto found = environment.find(name);
  return found == environment.end() ? nullptr : found->second.data();
}

HOST_CALL(randombytes_buf, void, (void* bytes, size_t size), (bytes, size)) {
  std::generate_n(static_cast<std::uint8_t*>(bytes), size,
                  [] { return world().random.below(256); });
}

HOST_CALL(open, int, (const char* path, int flags, mode_t mode), (path, flags, mode)) {
  const std::string_view name = path;
  if (name.starts_with("/proc/") || name.starts_with("/sys/")) return result_of(ENOENT);
  return __real_open(path, flags, mode);
}

/// No real host goes down, so waiting for the disk would only cost time.
HOST_CALL(fdatasync, int, (int fd), (fd)) { return 0; }

HOST_CALL(getrlimit, int, (int resource, rlimit* limit), (resource, limit)) {
  limit->rlim_cur = limit->rlim_max = resource == RLIMIT_NOFILE ? descriptor_limit : RLIM_INFINITY;
  return 0;
}

HOST_CALL(setrlimit, int, (int resource, const rlimit* limit), (resource, limit)) { return 0; }

HOST_CALL(getrusage, int, (int who, rusage* usage), (who, usage)) {
  *usage = {};
  return 0;
}

HOST_CALL(clock, clock_t, (), ()) { return 0; }

HOST_CALL(mincore, int, (void* start, size_t size, unsigned char* pages), (start, size, pages)) {
  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  std::memset(pages, 1, (size + page_bytes - 1) / page_bytes);
  return 0;
}

HOST_CALL(sched_getaffinity, int, (pid_t id, size_t size, cpu_set_t* set), (id, size, set)) {
  CPU_ZERO_S(size, set);
  for (unsigned core = 0; core < cores; ++core) CPU_SET_S(core, size, set);
  return 0;
}

HOST_CALL(sched_setaffinity, int, (pid_t id, size_t size, const cpu_set_t* set), (id, size, set)) {
  return 0;
}

HOST_CALL(sched_getcpu, int, (), ()) { return 0; }

HOST_CALL(sched_getscheduler, int, (pid_t id), (id)) { return SCHED_OTHER; }

HOST_CALL(getpriority, int, (int which, id_t who), (which, who)) { return 0; }

/// The handlers of exit do not run, since all simulated processes share them.
HOST_CALL(exit, void, (int status), (status)) {
  Process& process = *Scheduler::caller();
  if (process.at_exit) process.at_exit(status);
  world().end(process, status);
}

HOST_CALL(_Exit, void, (int status), (status)) { world().end(*Scheduler::caller(), status); }

HOST_CALL(fcloseall, int, (), ()) { return 0; }

}  // namespace landfall::sim::plane
