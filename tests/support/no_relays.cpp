#include "tests/support/no_relays.hpp"

#include <fmt/format.h>

#include "launch/process/command.hpp"
#include "wire/greeting.hpp"

namespace landfall::test {

void without_relays(Options& options) {
  constexpr std::size_t ip_header_bytes = 20;
  constexpr std::size_t tcp_header_bytes = 32;
  options.max_sockets = 32;
  launch::run_command(
      {"/usr/sbin/nft",
       fmt::format("table ip relays {{ chain out {{ type filter hook output priority 0; "
                   "meta l4proto tcp ip length {} @th,{},8 {} reject with tcp reset; }}; }}",
                   ip_header_bytes + tcp_header_bytes + sizeof(wire::Greeting),
                   8 * (tcp_header_bytes + offsetof(wire::Greeting, purpose)),
                   static_cast<int>(wire::Purpose::relay))});
}

}  // namespace landfall::test
