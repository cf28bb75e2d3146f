#include "launch/base/hosts_text.hpp"

#include <fmt/format.h>

#include "bootstrap/text.hpp"

namespace landfall::launch {

std::string address_of(const std::string& host, std::uint16_t port) {
  const std::string name = host.find(':') == std::string::npos ? host : '[' + host + ']';
  return port == 0 ? name : fmt::format("{}:{}", name, port);
}

std::string as_host(const bootstrap::Address& address) {
  const std::string text = to_string(wire::Endpoint{address, /*port=*/1});
  return std::string(bootstrap::trim(std::string_view(text).substr(0, text.rfind(':')), "[]"));
}

std::string as_hosts_file(std::span<const HostSlot> slots) {
  std::string text;
  for (const HostSlot& slot : slots) text += address_of(slot.host, slot.port) + " slots=1\n";
  return text;
}

}  // namespace landfall::launch
