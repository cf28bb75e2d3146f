#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/base/handshakes.hpp"

namespace landfall::protocol {

/// How this rank gets a connection to one peer. The handshake and all that follows it are the same
/// on every route.
struct Route {
  /// Best first.
  enum class Kind : std::uint8_t {
    direct,         ///< This rank dials the peer.
    other_address,  ///< It dials the peer in another network that they share.
    call_back,      ///< The peer dials this rank when asked, and the two then swap roles.
    detour,         ///< A third rank dials the peer, and passes the bytes on.
  };

  Kind kind = Kind::direct;
  wire::Member relay{};      ///< That third rank.
  wire::Endpoint address{};  ///< That other one, or the relay's.
  /// The relay may go through further relays, along the way that the peer's heartbeats come.
  bool is_chain = false;
  /// Which address the relay, or the peer that calls back, is to dial: 1 for the advertised one,
  /// and so on. With 0 it takes the one at which heartbeats pass.
  std::uint8_t far_card = 0;

  [[nodiscard]] bool is_direct() const { return kind == Kind::direct; }
  [[nodiscard]] bool has_one_relay() const { return kind == Kind::detour && !is_chain; }
  bool operator==(const Route& other) const {
    return kind == other.kind && relay.life == other.relay.life && address == other.address &&
           is_chain == other.is_chain && far_card == other.far_card;
  }
};

/// What a request to relay carries in its `address`.
struct Onward {
  std::uint8_t relays = 0;  ///< How many more the relay may go through.
  std::uint8_t far_card = 0;
  std::uint8_t has_a_choice = 0;  ///< Other relays may have room, so this one is to make none.
  std::uint8_t unused = 0;
};

std::vector<Route> routes_by_other_addresses(const wire::Member& peer, const wire::Member& self);

using Dialler = absl::FunctionRef<Opened(const wire::Endpoint&)>;

/// Opens the socket on which `greeting` is to reach the peer at `endpoint`. For a call back it is a
/// stand-in that never connects: the caller asks the peer, and then calls `Handshakes::supply`.
Handshakes::Way open(const Route& route, const wire::Endpoint& endpoint,
                     const wire::Greeting& greeting, Dialler dial, bool has_a_choice = false);

}  // namespace landfall::protocol
