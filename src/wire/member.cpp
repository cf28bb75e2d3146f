#include "wire/member.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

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

bool Card::is_in_subnet_of(const Card& other) const {
  if (prefix_bits == 0 || other.prefix_bits == 0 || other.prefix_bits > 32) return false;
  const std::uint32_t difference =
      ntohl(std::bit_cast<std::uint32_t>(address) ^ std::bit_cast<std::uint32_t>(other.address));
  return std::countl_zero(difference) >= other.prefix_bits;
}

std::vector<Endpoint> other_endpoints(const Member& member, const std::optional<Member>& caller) {
  std::vector<Endpoint> endpoints;
  bool has_advertised_a_card = false;
  // Elsewhere, a card with the caller's own address would lead back to the caller's host.
  const bool shares_host =
      caller && caller->rank != member.rank && caller->endpoint.address == member.endpoint.address;
  for (const Card& card : member.cards) {
    if (card == Card{}) continue;
    Endpoint endpoint{.port = member.endpoint.port};
    std::ranges::copy(card.address, std::ranges::copy(ipv4_prefix, endpoint.address.begin()).out);
    if (endpoint == member.endpoint) {
      has_advertised_a_card = true;
    } else if (!caller || std::ranges::any_of(caller->cards, [&](const Card& own) {
                 return card.is_in_subnet_of(own) && (shares_host || card.address != own.address);
               })) {
      endpoints.push_back(endpoint);
    }
  }
  return has_advertised_a_card ? endpoints : std::vector<Endpoint>{};
}

std::vector<Endpoint> endpoints_of(const Member& member, const std::optional<Member>& caller) {
  std::vector<Endpoint> endpoints = other_endpoints(member, caller);
  endpoints.insert(endpoints.begin(), member.endpoint);
  return endpoints;
}

}  // namespace landfall::wire
