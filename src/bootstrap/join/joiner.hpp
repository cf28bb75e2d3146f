#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <vector>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/join/registry.hpp"
#include "bootstrap/join/tree.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"

namespace landfall::bootstrap {

/// How long one call may take. It outlasts a lost SYN, which is sent again after a second.
inline constexpr std::chrono::seconds call_timeout{3};

/// The state that the stages of `join` share.
struct Joiner {
  const Options& options;
  Directory& directory;
  const Interfaces& interfaces;
  std::vector<os::Descriptor>& listeners;
  RpcLoop& rpc;
  Registry* registry;  ///< Null if the job has no log.
  Clock::time_point began_at;

  wire::Member self;
  /// Whether the user chose the address in `self`, rather than this process guessing it.
  bool is_verified;
  /// Where the parent says that it listens, if the user has chosen the network.
  std::optional<wire::Endpoint> parent_endpoint{};
  /// The most revoked channels that any rank knew of when it accepted the fence.
  std::uint64_t revoked_channels = 0;
  /// Ranks that need the roster from this one, since a link above them in the tree is bad.
  std::set<Rank> wards{};
  /// Children that have come only through a go-between.
  std::set<Rank> unreached_children{};
  /// Of the launch's last stage, in which ranks may have moved to other hosts.
  Roster last_roster{};
  Tree tree{options.size};

  /// It moves by the time for which this process has been stopped.
  [[nodiscard]] Clock::time_point deadline() const {
    return began_at + options.join_timeout + rpc.time_paused();
  }

  [[nodiscard]] Letter make_message(wire::Purpose purpose, Rank target) const;
  /// Answers `joining`.
  Letter answer_joining(const wire::Greeting& greeting);
  /// Gives that answer to everyone from now on.
  void serve_as_joining();

  /// Whether LANDFALL_INTERFACE limits listening, and the hosts file leaves it open at which of
  /// this host's addresses the others call. Its own name may give another one here than elsewhere.
  [[nodiscard]] bool follows_names() const;
  /// If so, listens also at the addresses from which this host calls a rank that is listed there.
  void listen_for(const Endpoints& listed);
  /// For replacements and observers, since this rank may have called nobody on another host.
  void listen_for_another_host(const Roster& roster);

  /// Calls a rank where the directory lists it. The handler may run at once.
  void call(Letter message, const CallHandler& handler);
  /// The roster that `message` carries, if it is whole.
  [[nodiscard]] std::optional<Roster> roster_in(const Letter& message) const;
  /// Whether the run began with this very process.
  [[nodiscard]] bool is_founder_in(const Roster& roster) const;
};

}  // namespace landfall::bootstrap
