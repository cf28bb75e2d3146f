#include "wire/member.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

namespace landfall::wire {

constexpr std::array<std::uint8_t, ipv4_offset> ipv4_prefix{0, 0, 0, 0, 0,    0,
                                                            0, 0, 0, 0, 0xff, 0xff};

bool Endpoint::is_ipv4() const {
  return std::equal(ipv4_prefix.begin(), ipv4_prefix.end(), address.begin());
}

std::string to_string(const Endpoint& endpoint) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (endpoint.is_ipv4()) {
    inet_ntop(AF_INET, &endpoint.address[ipv4_prefix.size()], text.data(), text.size());
    return fmt::format("{}:{}", text.data(), endpoint.port);
  }
  inet_ntop(AF_INET6, endpoint.address.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), endpoint.port);
}

}  // namespace landfall::wire
