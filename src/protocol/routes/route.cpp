#include "protocol/routes/route.hpp"

#include <bit>

namespace landfall::protocol {
namespace {

/// In relays after the first. Heartbeats cross the largest job in fewer hops.
constexpr std::uint8_t longest_chain = 32;

/// It lets a dial that waits for a call back be timed, repeated and given up like any other.
class StandIn final : public Socket {
 public:
  Moved read(std::span<const iovec> /*into*/) override { return {}; }
  Moved write(std::span<const iovec> /*from*/) override { return {}; }
  void watch(LoopIndex /*loop*/, Token /*token*/, bool /*writable*/) override {}
  void unwatch() override {}
  void shut_down() override {}
  void abort() override {}
  [[nodiscard]] bool is_connected() const override { return false; }
  [[nodiscard]] Duration round_trip() const override { return {}; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const override { return 0; }
  void wake_at(std::size_t /*bytes*/) override {}
  void limit_wire_bytes(std::size_t /*bytes*/) override {}
  void limit_held_bytes(std::size_t /*bytes*/) override {}
  void adapt_to_loss() override {}
};

}  // namespace

std::vector<Route> routes_by_other_addresses(const wire::Member& peer, const wire::Member& self) {
  std::vector<Route> routes;
  for (const wire::Endpoint& endpoint : wire::other_endpoints(peer, self))
    routes.push_back({.kind = Route::Kind::other_address, .address = endpoint});
  return routes;
}

Handshakes::Way open(const Route& route, const wire::Endpoint& endpoint,
                     const wire::Greeting& greeting, Dialler dial, bool has_a_choice) {
  if (route.kind == Route::Kind::direct) return {dial(endpoint)};
  if (route.kind == Route::Kind::other_address) return {dial(route.address)};
  if (route.kind == Route::Kind::call_back) return {{std::make_unique<StandIn>()}};
  wire::Greeting passage = wire::passage_for(greeting, route.relay);
  passage.address =
      std::bit_cast<std::uint32_t>(Onward{route.is_chain ? longest_chain : std::uint8_t{0},
                                          route.far_card, std::uint8_t{has_a_choice}});
  return {dial(route.address), passage};
}

}  // namespace landfall::protocol
