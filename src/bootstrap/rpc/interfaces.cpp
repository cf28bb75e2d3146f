#include "bootstrap/rpc/interfaces.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sodium.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <tuple>

#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/text.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

/// IFF_LOWER_UP, whose header clashes with <net/if.h>.
constexpr unsigned lower_up = 1 << 16;

/// Asks the kernel, since /sys may show another namespace. Zeros if the driver does not say.
template <typename Answer>
Answer ask_driver(const std::string& name, std::uint32_t question) {
  const os::Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  Answer answer{};
  answer.cmd = question;
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&answer);
  return ::ioctl(socket.get(), SIOCETHTOOL, &request) == 0 ? answer : Answer{};
}

int speed_mbit_s_of(const std::string& name) {
  const auto settings = ask_driver<ethtool_cmd>(name, ETHTOOL_GSET);
  return std::max(static_cast<int>(ethtool_cmd_speed(&settings)), 0);
}

bool is_bridge(const std::string& name) {
  const auto info = ask_driver<ethtool_drvinfo>(name, ETHTOOL_GDRVINFO);
  return std::string_view(info.driver) == "bridge";
}

unsigned prefix_bits_of(const sockaddr* netmask) {
  if (netmask == nullptr) return 128;
  const Address mask = os::endpoint_of(*netmask).address;
  // An IPv4 mask is mapped as an address is, behind 80 zeros.
  unsigned bits = netmask->sa_family == AF_INET ? 80 : 0;
  for (const std::uint8_t byte : mask) bits += std::popcount(byte);
  return bits;
}

}  // namespace

Interfaces::Interfaces() {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) give_up("cannot list the network interfaces: {}", errno_text());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  for (const ifaddrs* item = list; item != nullptr; item = item->ifa_next) {
    if (item->ifa_addr == nullptr || (item->ifa_flags & IFF_UP) == 0) continue;
    if (item->ifa_addr->sa_family != AF_INET && item->ifa_addr->sa_family != AF_INET6) continue;
    const Address address = os::endpoint_of(*item->ifa_addr).address;
    has_link_local_ = has_link_local_ || is_link_local(address);
    if (is_link_local(address)) continue;
    // IFF_RUNNING follows the carrier by up to a second.
    entries_.push_back({item->ifa_name, address, (item->ifa_flags & (IFF_RUNNING | lower_up)) != 0,
                        is_loopback(address) ? 0 : speed_mbit_s_of(item->ifa_name),
                        prefix_bits_of(item->ifa_netmask), (item->ifa_flags & IFF_BROADCAST) != 0});
  }
  if (entries_.empty()) give_up("no network interface is up, not even loopback");
  std::ranges::stable_sort(entries_, std::greater{}, [](const Entry& entry) {
    return std::tuple(!is_loopback(entry.address), entry.has_carrier, entry.speed_mbit_s,
                      is_ipv4(entry.address));
  });
}

std::vector<Address> Interfaces::candidates() const {
  std::vector<Address> addresses;
  for (const Entry& entry : entries_) {
    if (addresses.empty() || !is_loopback(entry.address)) addresses.push_back(entry.address);
  }
  return addresses;
}

Address Interfaces::best_guess() const {
  const auto card = std::ranges::find_if(entries_, &Entry::is_card);
  return (card != entries_.end() ? *card : entries_.front()).address;
}

bool Interfaces::Entry::is_card() const { return has_carrier && can_broadcast && !is_bridge(name); }

wire::Cards Interfaces::cards() const {
  wire::Cards cards{};
  std::vector<const Entry*> taken;
  for (const Entry& entry : entries_) {
    if (taken.size() == cards.size() || !is_ipv4(entry.address) || !entry.is_card()) continue;
    // An alias has a name such as eth0:1. Two cards in one subnet would share one route.
    const auto device = [](const Entry& of) { return of.name.substr(0, of.name.find(':')); };
    const auto rules_it_out = [&](const Entry* other) {
      return other->speed_mbit_s > entry.speed_mbit_s || device(*other) == device(entry) ||
             Subnet{other->address, other->prefix_bits}.contains(entry.address);
    };
    if (std::ranges::any_of(taken, rules_it_out)) continue;
    wire::Card& card = cards.at(taken.size());
    std::copy(entry.address.begin() + wire::ipv4_offset, entry.address.end(), card.address.begin());
    card.prefix_bits = static_cast<std::uint8_t>(entry.prefix_bits - 8 * wire::ipv4_offset);
    taken.push_back(&entry);
  }
  return taken.size() > 1 ? cards : wire::Cards{};
}

Address Interfaces::choose(const std::string& wanted) const {
  if (const auto address = parse_address(wanted); address && owns(*address)) return *address;
  const auto subnet = Subnet::parse(wanted);
  // The loopback interface may have routed addresses too, which other hosts can reach.
  for (const Entry& entry : entries_) {
    if (entry.name == wanted && is_loopback(entry.address)) return entry.address;
  }
  std::vector<std::string> present;
  for (const Entry& entry : entries_) {
    if (subnet ? subnet->contains(entry.address) : entry.name == wanted) return entry.address;
    const std::string endpoint = to_string(wire::Endpoint{entry.address});
    present.push_back(fmt::format("{} {}", entry.name, endpoint.substr(0, endpoint.rfind(':'))));
  }
  refuse("LANDFALL_INTERFACE is {}, which matches no interface that is up. This host has: {}",
         quote(wanted), fmt::join(present, ", "));
}

Endpoints Interfaces::foreign_first(Endpoints endpoints) const {
  std::stable_partition(endpoints.begin(), endpoints.end(),
                        [this](const wire::Endpoint& endpoint) { return !owns(endpoint.address); });
  return endpoints;
}

std::optional<Address> Interfaces::facing(const wire::Endpoint& endpoint) const {
  Address address = endpoint.address;
  if (!owns(address)) {
    const os::SocketAddress remote(endpoint);
    const os::Descriptor socket(::socket(remote.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!socket || ::connect(socket.get(), remote.get(), remote.length) != 0) return std::nullopt;
    address = local_endpoint(socket).address;
  }
  // The route may lead through a link-local address, and the host may lack IPv6's loopback one.
  const bool is_real = std::ranges::count(entries_, address, &Entry::address) > 0 ||
                       (is_loopback(address) && is_ipv4(address));
  return is_real ? std::optional(address) : std::nullopt;
}

bool Interfaces::owns(const Address& address) const {
  return is_loopback(address) || std::ranges::count(entries_, address, &Entry::address) > 0;
}

bool Interfaces::is_neighbour(const Address& address) const {
  return owns(address) || std::ranges::any_of(entries_, [&](const Entry& entry) {
           return Subnet{entry.address, entry.prefix_bits}.contains(address);
         });
}

bool Interfaces::has_only_link_local() const {
  return has_link_local_ && is_loopback(entries_.front().address);
}

bool Interfaces::has_ipv6() const {
  return !std::ranges::all_of(entries_, is_ipv4, &Entry::address);
}

std::uint64_t Interfaces::host_key() const {
  std::vector<Address> addresses = candidates();
  std::ranges::sort(addresses);
  std::array<std::uint64_t, 2> digest{};
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), sizeof digest,
                     reinterpret_cast<const unsigned char*>(addresses.data()),
                     addresses.size() * sizeof(Address), nullptr, 0);
  return digest.front();
}

}  // namespace landfall::bootstrap
