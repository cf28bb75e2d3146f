#include "launch/shaping/delay_line.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <vector>

#include "landfall/types.hpp"
#include "launch/process/system.hpp"
#include "launch/shaping/time_slice.hpp"

namespace landfall::launch {
namespace {

/// With this header in front, a frame of up to 64 KiB passes without being cut into packets.
constexpr std::size_t virtio_header_bytes = 10;
constexpr std::size_t largest_frame_bytes = 66 << 10;

struct Frame {
  Clock::time_point due;
  std::vector<std::byte> bytes;

  /// As a sender's frames are while its path is cut.
  [[nodiscard]] bool is_for_its_sender() const {
    const std::byte* const destination = bytes.data() + virtio_header_bytes;
    return std::memcmp(destination, destination + ETH_ALEN, ETH_ALEN) == 0;
  }
};

os::Descriptor open_for_reading(const std::string& path) {
  return os::Descriptor(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open a namespace"));
}

/// A process with threads cannot enter a user namespace. So a child that shares this one's
/// descriptors opens the socket, in place of one of them.
os::Descriptor packet_socket_in(const std::string& holder) {
  const os::Descriptor network = open_for_reading(holder + "/ns/net");
  os::Descriptor slot = open_for_reading(holder + "/ns/user");
  const auto child = static_cast<pid_t>(
      checked(::syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0), "start another process"));
  if (child == 0) {
    const bool entered =
        ::setns(slot.get(), CLONE_NEWUSER) == 0 && ::setns(network.get(), CLONE_NEWNET) == 0;
    const long opened = entered ? ::syscall(SYS_socket, AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0) : -1;
    const bool done = opened >= 0 && ::syscall(SYS_dup3, opened, slot.get(), O_CLOEXEC) >= 0 &&
                      ::syscall(SYS_close, opened) == 0;
    ::syscall(SYS_exit, done ? 0 : errno);
  }
  int status = 0;
  checked(TEMP_FAILURE_RETRY(::waitpid(child, &status, 0)), "wait for a process");
  if (status != 0) {
    throw std::system_error(WEXITSTATUS(status), std::generic_category(),
                            "cannot open a packet socket");
  }
  return slot;
}

int index_of(const std::string& device, const os::Descriptor& socket) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  checked(::ioctl(socket.get(), SIOCGIFINDEX, &request), "find a device of the switch");
  return request.ifr_ifindex;
}

sockaddr_ll address_of(int device_index, std::uint16_t protocol) {
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(protocol);
  address.sll_ifindex = device_index;
  return address;
}

}  // namespace

DelayLine::DelayLine(const std::string& holder, const std::string& port, const std::string& bridge,
                     std::chrono::microseconds delay, Stalls stalls)
    : delay_(delay),
      socket_(packet_socket_in(holder)),
      stop_(checked(::eventfd(0, EFD_CLOEXEC), "open an eventfd")),
      bridge_index_(index_of(bridge, socket_)) {
  const auto set = [this](int level, int option, int value) {
    checked(::setsockopt(socket_.get(), level, option, &value, sizeof value),
            "set up a packet socket");
  };
  set(SOL_PACKET, PACKET_VNET_HDR, 1);
  set(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  set(SOL_SOCKET, SO_RCVBUF, 64 << 20);
  set(SOL_SOCKET, SO_SNDBUF, 64 << 20);
  const sockaddr_ll from = address_of(index_of(port, socket_), ETH_P_ALL);
  checked(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&from), sizeof from),
          "listen on a port of the switch");
  thread_ = std::thread([this, stalls] { forward(stalls); });
}

DelayLine::~DelayLine() {
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

void DelayLine::forward(Stalls stalls) const {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, nullptr);  // The launcher's own thread takes the signals.
  ::prctl(PR_SET_TIMERSLACK, 1);
  ask_for_short_slices();

  const sockaddr_ll to = address_of(bridge_index_, ETH_P_IP);
  std::array<pollfd, 2> events{{{socket_.get(), POLLIN, 0}, {stop_.get(), POLLIN, 0}}};
  std::vector<std::byte> buffer(largest_frame_bytes);
  std::deque<Frame> line;
  while (events[1].revents == 0) {
    for (; !line.empty() && line.front().due <= Clock::now(); line.pop_front()) {
      const Frame& frame = line.front();
      if (frame.is_for_its_sender()) continue;
      ::sendto(socket_.get(), frame.bytes.data(), frame.bytes.size(), MSG_DONTWAIT,
               reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
    const std::int64_t wait_ns =
        line.empty() ? 0 : std::max<std::int64_t>(0, (line.front().due - Clock::now()).count());
    const timespec wait{.tv_sec = wait_ns / std::nano::den, .tv_nsec = wait_ns % std::nano::den};
    ::ppoll(events.data(), events.size(), line.empty() ? nullptr : &wait, nullptr);
    if (events[0].revents == 0) continue;

    const Clock::time_point due = stalls.pass(Clock::now() + delay_);
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size > 0) line.push_back({due, {buffer.begin(), buffer.begin() + size}});
  }
}

}  // namespace landfall::launch
