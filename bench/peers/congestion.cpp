#include "bench/peers/congestion.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "bench/harness/session.hpp"

namespace landfall::bench {
namespace {

std::string& congestion_control() {
  static std::string name;
  return name;
}

}  // namespace

void use_congestion_control(const std::string& name) { congestion_control() = name; }

}  // namespace landfall::bench

/// Takes the place of the C library's function. Accepted sockets inherit from their listener.
extern "C" int socket(int domain, int type, int protocol) noexcept {
  const auto descriptor = static_cast<int>(syscall(SYS_socket, domain, type, protocol));
  const std::string& name = landfall::bench::congestion_control();
  const bool is_tcp = (domain == AF_INET || domain == AF_INET6) &&
                      (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
  if (descriptor >= 0 && is_tcp && !name.empty() &&
      setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) != 0) {
    landfall::bench::give_up("this host does not allow the congestion control " + name);
  }
  return descriptor;
}
