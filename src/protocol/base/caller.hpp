#pragma once

#include <optional>

#include "protocol/base/connection.hpp"
#include "wire/greeting.hpp"

namespace landfall::protocol {

/// A connection that has just been accepted, by either loop, and of which only the knock is read.
struct Caller {
  std::unique_ptr<Socket> socket;
  std::optional<std::byte> knock{};

  [[nodiscard]] bool is_for_routes() const {
    return knock == wire::knock_for(wire::Purpose::trial);
  }
  [[nodiscard]] bool is_for_health() const {
    return knock == wire::knock_for(wire::Purpose::health) || is_for_routes();
  }

  /// In one turn, so that a flood of callers cannot hold up anything else.
  static constexpr unsigned most_in_a_turn = 32;

  /// Empty if it has gone already, or is plainly a stranger.
  static std::optional<Caller> from(std::unique_ptr<Socket> socket) {
    std::byte knock{};
    const iovec into{&knock, 1};
    const Moved moved = socket->read({&into, 1});
    if (moved.error != 0 || (moved.bytes > 0 && !wire::is_knock(knock))) return std::nullopt;
    return Caller{std::move(socket), moved.bytes > 0 ? std::optional(knock) : std::nullopt};
  }
};

}  // namespace landfall::protocol
