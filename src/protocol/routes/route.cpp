#include "protocol/routes/route.hpp"

namespace landfall::protocol {
namespace {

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

Handshakes::Way open(const Route& route, const wire::Endpoint& endpoint,
                     const wire::Greeting& greeting, Dialler dial) {
  if (route.kind == Route::Kind::direct) return {dial(endpoint)};
  if (route.kind == Route::Kind::call_back) return {{std::make_unique<StandIn>()}};
  return {dial(route.relay.endpoint),
          wire::Greeting{.sender = greeting.sender,
                         .target_life = route.relay.life,
                         .session = greeting.target_rank,
                         .target_rank = route.relay.rank,
                         .job_size = greeting.job_size,
                         .purpose = wire::Purpose::relay,
                         .is_retry = std::uint8_t{greeting.purpose == wire::Purpose::trial}}};
}

}  // namespace landfall::protocol
