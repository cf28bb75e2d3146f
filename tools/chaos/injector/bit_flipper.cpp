#include "chaos/injector/bit_flipper.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <span>

#include "chaos/random.hpp"
#include "launch/process/command.hpp"
#include "launch/process/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::chaos {
namespace {

using launch::checked;
using Bytes = std::span<std::uint8_t>;

void run_ip(const std::string& batch) { launch::run_command({"/sbin/ip", "-batch", "-"}, batch); }

/// The ones' complement sum of RFC 1071, not yet folded.
std::uint64_t sum_of(Bytes bytes) {
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < bytes.size(); ++at) sum += bytes[at] << (at % 2 == 0 ? 8 : 0);
  return sum;
}

/// Takes packets from the far end of the detour and sends them out of the real interface.
class Relay {
 public:
  Relay(const std::string& interface, std::uint64_t seed) : random_(seed) {
    sockaddr_ll tap{};
    tap.sll_family = AF_PACKET;
    tap.sll_protocol = htons(ETH_P_IP);
    tap.sll_ifindex = static_cast<int>(::if_nametoindex("detour1"));
    checked(::bind(in_.get(), reinterpret_cast<sockaddr*>(&tap), sizeof tap), "tap the detour");
    const int capacity_bytes = 16 << 20;
    checked(::setsockopt(in_.get(), SOL_SOCKET, SO_RCVBUF, &capacity_bytes, sizeof capacity_bytes),
            "size the tap");
    checked(
        ::setsockopt(out_.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.c_str(), interface.size()),
        "bind to the interface");
  }

  void run_until(Micros end_us) {
    while (now_us() < end_us) {
      pollfd waiting{in_.get(), POLLIN, 0};
      if (::poll(&waiting, 1, 5) <= 0) continue;
      const auto size =
          checked(::recv(in_.get(), buffer_.data(), buffer_.size(), 0), "read a packet");
      forward(Bytes(buffer_).first(size));
    }
  }

  [[nodiscard]] std::uint64_t flips() const { return flips_; }

 private:
  void forward(Bytes packet) {
    iphdr ip{};
    std::memcpy(&ip, packet.data(), sizeof ip);
    if (ip.protocol != IPPROTO_TCP) return;
    const Bytes segment = packet.subspan(std::size_t{ip.ihl} * 4);
    tcphdr tcp{};
    std::memcpy(&tcp, segment.data(), sizeof tcp);
    maybe_flip(segment.subspan(std::size_t{tcp.doff} * 4));

    const Bytes checksum = segment.subspan(offsetof(tcphdr, check), 2);
    checksum[0] = checksum[1] = 0;
    std::uint64_t sum = sum_of(packet.subspan(offsetof(iphdr, saddr), 8)) + IPPROTO_TCP +
                        segment.size() + sum_of(segment);
    while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
    checksum[0] = ~sum >> 8;
    checksum[1] = ~sum;

    sockaddr_in to{};
    to.sin_family = AF_INET;
    to.sin_addr.s_addr = ip.daddr;
    // A packet that cannot be sent is lost, as on any link.
    ::sendto(out_.get(), packet.data(), packet.size(), 0, reinterpret_cast<sockaddr*>(&to),
             sizeof to);
  }

  /// Half of the flips go to the front, where a frame's header is likely to be.
  void maybe_flip(Bytes payload) {
    if (payload.empty() || now_us() < next_flip_us_ || !random_.one_in(8)) return;
    const std::int64_t reach =
        std::min(std::ssize(payload), random_.one_in(2) ? 64 : std::ssize(payload));
    payload[random_.between(0, reach - 1)] ^= 1 << random_.between(0, 7);
    next_flip_us_ = now_us() + random_.between(0, 100 * millisecond);
    ++flips_;
  }

  os::Descriptor in_{
      checked(::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket")};
  os::Descriptor out_{
      checked(::socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW), "open a raw socket")};
  std::array<std::uint8_t, IP_MAXPACKET> buffer_{};
  Random random_;
  Micros next_flip_us_ = 0;
  std::uint64_t flips_ = 0;
};

}  // namespace

// The detour is a veth pair with nothing behind it. Its route is the more specific one, so traffic
// takes it. The relay's own socket bypasses it by binding to the real interface.
std::uint64_t flip_bits(const std::string& interface, const std::string& address,
                        Micros duration_us, std::uint64_t seed) {
  const Micros end_us = now_us() + duration_us;
  run_ip(
      "link add detour0 mtu 9000 gso_max_segs 1 type veth peer name detour1 mtu 9000\n"
      "link set detour0 arp off up\n"
      "link set detour1 up\n");
  Relay relay(interface, seed);
  const std::string subnet = address.substr(0, address.rfind('.')) + ".0/24";
  run_ip(fmt::format("route add {} dev detour0 src {}\n", subnet, address));
  relay.run_until(end_us);
  run_ip("link delete detour0\n");
  return relay.flips();
}

}  // namespace landfall::chaos
