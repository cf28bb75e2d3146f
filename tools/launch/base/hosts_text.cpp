#include "launch/base/hosts_text.hpp"

#include <fmt/format.h>

#include "bootstrap/secret.hpp"

namespace landfall::launch {

std::string address_of(const std::string& host, std::uint16_t port) {
  const std::string name = host.find(':') == std::string::npos ? host : '[' + host + ']';
  return port == 0 ? name : fmt::format("{}:{}", name, port);
}

std::string as_hosts_file(std::span<const HostSlot> slots) {
  std::string text;
  for (const HostSlot& slot : slots) {
    text += address_of(slot.host, slot.port) + " slots=1";
    // A table may name a rack in any way, and only the difference between two names counts.
    if (!slot.rack.empty()) text += fmt::format(" rack={:x}", bootstrap::hash_of_stage(slot.rack));
    text += '\n';
  }
  return text;
}

}  // namespace landfall::launch
