#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "bootstrap/address.hpp"
#include "bootstrap/rpc/connection.hpp"

namespace landfall::bootstrap {

using CallHandler = std::function<void(Outcome&)>;

/// Between two attempts of one call.
inline constexpr std::chrono::milliseconds attempt_delay{200};

/// The address that the sender of a `join` greeting has dialled, which its callee cannot see behind
/// translation. It travels in `target_life` and `session`.
Address dialled_address(const wire::Greeting& greeting);

/// Another way to a rank than its own address. Only the rank's answer counts, since a failure here
/// says nothing about the rank.
struct Bypass {
  Endpoints endpoints;  ///< Of the relay, or else the rank's other cards.
  std::optional<wire::Member> relay{};
};

/// One request to one rank, at whichever of its addresses answers first.
///
/// Attempts are staggered as in Happy Eyeballs (RFC 8305), so an unreachable address costs little
/// and the preferred network still wins. While none is connected, bypasses are tried in the same
/// way. Once a connection has been silent for half of the timeout, so are the other cards and one
/// relay. Only an answer that proves the secret ends the search.
class Call {
 public:
  Call(const Endpoints& endpoints, Letter message, Clock::duration timeout, CallHandler handler,
       std::vector<Bypass> bypasses = {});

  /// The addresses get no head start on it.
  void race_first_bypass() { is_race_ = true; }
  /// Collects the connections that have ended, and starts attempts that are due. True once the call
  /// is over.
  bool update(const wire::Secret& secret, Clock::time_point now);
  [[nodiscard]] Clock::time_point next_update() const;
  void report() { handler_(outcome_); }

  std::list<Connection>& connections() { return connections_; }
  /// The most connections that it may still have open at once.
  [[nodiscard]] std::size_t max_connections() const {
    return connections_.size() + untried_.size() + (bypasses_.empty() ? 0 : 1);
  }

 private:
  void take(Connection& connection, Clock::time_point now);
  void record(Outcome outcome);
  void dial(const wire::Secret& secret);
  [[nodiscard]] bool is_bypass(const Connection& connection) const;
  Clock::time_point time_for_a_bypass();
  void try_a_bypass(const wire::Secret& secret);

  std::deque<wire::Endpoint> untried_;
  std::vector<Bypass> bypasses_;  ///< Those that have yet to be tried, best last.
  bool has_relays_;
  Endpoints tried_bypasses_;
  Letter request_;
  Clock::duration timeout_;
  CallHandler handler_;
  std::list<Connection> connections_;
  Clock::time_point deadline_{};
  Clock::time_point next_dial_{};
  bool is_race_ = false;
  bool is_backing_off_ = false;
  unsigned hang_ups_ = 0;
  Outcome outcome_;
};

}  // namespace landfall::bootstrap
