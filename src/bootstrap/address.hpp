#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/member.hpp"

namespace landfall::bootstrap {

using Address = decltype(wire::Endpoint::address);
using Endpoints = std::vector<wire::Endpoint>;

inline constexpr Address loopback_address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1};

/// An IPv4 or IPv6 address in numbers.
std::optional<Address> parse_address(std::string_view text);
/// The reverse of `wire::to_string`.
std::optional<wire::Endpoint> parse_endpoint(std::string_view text);

bool is_ipv4(const Address& address);
bool is_loopback(const Address& address);
/// Of IPv6 only. Such an address means nothing without an interface, so it cannot be advertised.
bool is_link_local(const Address& address);

struct Subnet {
  /// "10.1.0.0/16", "fd00::/8", or one address.
  static std::optional<Subnet> parse(std::string_view text);
  [[nodiscard]] bool contains(const Address& address) const;

  Address base;
  unsigned prefix_bits;
};

}  // namespace landfall::bootstrap
