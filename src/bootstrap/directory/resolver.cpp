#include "bootstrap/directory/resolver.hpp"

#include <absl/strings/ascii.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "bootstrap/background.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

/// Each holds a thread and a socket.
constexpr std::ptrdiff_t most_at_once = 8;
/// Enough for a name that this host knows, or a name server that is well.
constexpr auto first_wait = 10ms;

bool is_own_name(std::string_view host) {
  std::array<char, 256> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  const std::string name = absl::AsciiStrToLower(buffer.data());
  return host == name || host == split(name, '.').front();
}

Listing resolve(const std::string& host) {
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list);
  Listing listing;
  for (const addrinfo* item = list; item != nullptr; item = item->ai_next) {
    const wire::Endpoint endpoint = os::endpoint_of(*item->ai_addr);
    if (!is_link_local(endpoint.address)) listing.endpoints.push_back(endpoint);
  }
  if (list != nullptr) freeaddrinfo(list);
  if (listing.endpoints.empty() && is_own_name(host)) return {{{loopback_address}}};
  if (listing.endpoints.empty()) {
    listing.problem =
        fmt::format("cannot resolve {}: {}", host, gai_strerror(error != 0 ? error : EAI_NODATA));
  }
  return listing;
}

std::future<Listing> start_resolving(const std::string& host) {
  return in_background("look up " + host, 0ms, [host] { return resolve(host); });
}

bool is_under_way(const std::future<Listing>& result) {
  return result.valid() && result.wait_for(0s) != std::future_status::ready;
}

}  // namespace

std::optional<Address> literal_address(const std::string& host) {
  return host == "localhost" ? loopback_address : parse_address(host);
}

Listing Resolver::look_up(const std::string& host) {
  if (const auto address = literal_address(host)) return {{{*address}}};
  const Listing pending{.problem = "the name server has not answered for " + host,
                        .is_pending = true};
  Entry& entry = entries_.try_emplace(host, Entry{pending}).first->second;
  if (!entry.next.valid() && Clock::now() >= entry.expires_at && has_room()) {
    entry.next = start_resolving(host);
    if (entry.listing.is_pending) entry.next.wait_for(first_wait);
  }
  if (entry.next.valid() && !is_under_way(entry.next)) {
    // An old answer is better than none from a name server that is overloaded.
    Listing fresh = entry.next.get();
    if (!fresh.endpoints.empty() || entry.listing.endpoints.empty())
      entry.listing = std::move(fresh);
    const auto now = Clock::now();
    entry.expires_at =
        now + std::clamp<Clock::duration>((now - entry.first_asked_at) / 4, 250ms, 4s);
  }
  return entry.listing;
}

bool Resolver::has_room() const {
  return std::ranges::count_if(entries_, [](const auto& entry) {
           return is_under_way(entry.second.next);
         }) < most_at_once;
}

}  // namespace landfall::bootstrap
