#include "bench/peers/roster.hpp"

#include <ifaddrs.h>
#include <netdb.h>

#include <array>
#include <memory>
#include <stdexcept>

#include "replay/messaging/team.hpp"

namespace landfall::bench {

std::vector<std::string> Roster::exchange(const std::string& mine) {
  struct Entry {
    std::size_t size = 0;
    std::array<char, 1016> bytes{};
  } own;
  own.size = mine.copy(own.bytes.data(), own.bytes.size());
  if (own.size < mine.size()) throw std::length_error("a peer's address is too long");

  std::vector<std::string> all;
  for (const Entry& entry : replay::Team(messenger_).gather_to_all(own)) {
    all.emplace_back(entry.bytes.data(), entry.size);
  }
  return all;
}

Interface find_interface(const std::string& name_or_address) {
  ifaddrs* first = nullptr;
  getifaddrs(&first);
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    std::array<char, NI_MAXHOST> address{};
    if (each->ifa_addr == nullptr ||
        getnameinfo(each->ifa_addr, sizeof(sockaddr_in6), address.data(), address.size(), nullptr,
                    0, NI_NUMERICHOST) != 0) {
      continue;
    }
    if (name_or_address == each->ifa_name || name_or_address == address.data()) {
      return {each->ifa_name, address.data()};
    }
  }
  throw std::runtime_error("no interface has the name or address " + name_or_address);
}

}  // namespace landfall::bench
