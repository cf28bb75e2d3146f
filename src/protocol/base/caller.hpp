#pragma once

#include <optional>

#include "protocol/base/connection.hpp"
#include "wire/greeting.hpp"

namespace landfall::protocol {

/// A connection that has just been accepted, by either loop, and of which only the knock is read.
struct Caller {
  std::unique_ptr<Socket> socket;
  bool has_knocked = false;
  bool is_for_health = false;

  /// In one turn, so that a flood of callers cannot hold up anything else.
  static constexpr unsigned most_in_a_turn = 32;

  /// Empty if it has gone already, is plainly a stranger, or only probes the path.
  static std::optional<Caller> from(std::unique_ptr<Socket> socket) {
    std::byte knock{};
    const iovec into{&knock, 1};
    const Moved moved = socket->read({&into, 1});
    if (knock == wire::probe_knock) {
      const wire::ProbeAnswer answer{.has_large_packets = socket->has_large_packets(),
                                     .port = socket->ports().remote};
      const iovec from = iovec_of(wire::bytes_of(answer));
      socket->write({&from, 1});
    }
    if (moved.error != 0 || (moved.bytes > 0 && !wire::is_knock(knock))) return std::nullopt;
    return Caller{std::move(socket), moved.bytes > 0,
                  knock == wire::knock_for(wire::Purpose::health)};
  }
};

}  // namespace landfall::protocol
