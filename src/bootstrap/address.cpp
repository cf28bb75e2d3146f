#include "bootstrap/address.hpp"

#include <arpa/inet.h>

#include "bootstrap/text.hpp"

namespace landfall::bootstrap {

constexpr unsigned address_bits = 128;
using wire::ipv4_offset;

std::optional<Address> parse_address(std::string_view text) {
  const std::string terminated(text);
  if (terminated.find('\0') != std::string::npos) return std::nullopt;
  Address address = loopback_address;
  if (inet_pton(AF_INET, terminated.c_str(), &address[ipv4_offset]) == 1) return address;
  if (inet_pton(AF_INET6, terminated.c_str(), address.data()) == 1) return address;
  return std::nullopt;
}

std::optional<wire::Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const auto address = parse_address(trim(text.substr(0, colon), "[]"));
  const auto port = parse_number<std::uint16_t>(text.substr(colon + 1));
  if (!address || !port) return std::nullopt;
  return wire::Endpoint{*address, *port};
}

bool is_ipv4(const Address& address) { return wire::Endpoint{address}.is_ipv4(); }

bool is_loopback(const Address& address) {
  constexpr Address ipv6_loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return address == ipv6_loopback ||
         Subnet{loopback_address, ipv4_offset * 8 + 8}.contains(address);
}

bool is_link_local(const Address& address) { return Subnet{{0xfe, 0x80}, 10}.contains(address); }

std::optional<Subnet> Subnet::parse(std::string_view text) {
  const auto parts = split(text, '/');
  const auto base = parse_address(parts.front());
  if (!base || parts.size() > 2) return std::nullopt;
  if (parts.size() == 1) return Subnet{*base, address_bits};
  const unsigned implied_bits = is_ipv4(*base) ? ipv4_offset * 8 : 0;
  const auto bits = parse_number<std::uint8_t>(parts.back());
  if (!bits || implied_bits + *bits > address_bits) return std::nullopt;
  return Subnet{*base, implied_bits + *bits};
}

bool Subnet::contains(const Address& address) const {
  for (unsigned bit = 0; bit < prefix_bits; ++bit) {
    if (((base[bit / 8] ^ address[bit / 8]) & (0x80U >> bit % 8)) != 0) return false;
  }
  return true;
}

}  // namespace landfall::bootstrap
