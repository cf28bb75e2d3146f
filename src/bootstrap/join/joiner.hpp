#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"

namespace landfall::bootstrap {

using Roster = std::vector<wire::Member>;

/// How long one call may take. It outlasts a lost SYN, which is sent again after a second.
inline constexpr std::chrono::seconds call_timeout{3};

/// The state that the stages of `join` share.
struct Joiner {
  const Options& options;
  Directory& directory;
  const Interfaces& interfaces;
  std::vector<os::Descriptor>& listeners;
  RpcLoop& rpc;
  Clock::time_point began_at;

  wire::Member self;
  /// Whether the user chose the address in `self`, rather than this process guessing it.
  bool is_verified;
  /// Replacements of other ranks whose fence arrived during this join.
  std::map<std::pair<wire::Run, Rank>, wire::Member> replacements{};
  /// Those whose fence has arrived since this was last emptied.
  std::map<Rank, wire::Member> recent_fences{};
  /// Replacements that have called. One that has moved is not where the directory lists it.
  std::map<Rank, wire::Endpoint> callers{};
  /// Where the parent says that it listens, if the user has chosen the network.
  std::optional<wire::Endpoint> parent_endpoint{};
  /// The running ranks that have answered this claimant's request for a call.
  std::set<Rank> called_back_by{};
  /// The most revoked channels that any rank knew of when it accepted the fence.
  std::uint64_t revoked_channels = 0;
  /// Replaced processes of any rank that may not know it.
  std::vector<wire::Member> former_members{};

  /// It moves by the time for which this process has been stopped.
  [[nodiscard]] Clock::time_point deadline() const {
    return began_at + options.join_timeout + rpc.time_paused();
  }

  [[nodiscard]] Letter make_message(wire::Purpose purpose, Rank target) const;
  /// Answers `joining`. If the request is a fence, its sender goes into `replacements`.
  Letter answer_joining(const wire::Greeting& greeting);
  /// Gives that answer to everyone from now on.
  void serve_as_joining();
  /// Keeps `member` if it is the newest process of another rank so far.
  void note_replacement(const wire::Member& member);
  void apply_replacements(Roster& roster) const;

  /// Whether LANDFALL_INTERFACE limits listening, and the hosts file leaves it open at which of
  /// this host's addresses the others call. Its own name may give another one here than elsewhere.
  [[nodiscard]] bool follows_names() const;
  /// If so, listens also at the addresses from which this host calls a rank that is listed there.
  void listen_for(const Endpoints& listed);
  /// For replacements and observers, since this rank may have called nobody on another host.
  void listen_for_another_host(const Roster& roster);

  /// Calls a rank where the directory lists it. The handler may run at once, and a second time if a
  /// running rank turns up at a shifted or spare port.
  void call(Letter message, const CallHandler& handler);
  /// Asks `callers` for the roster. It is only a last resort: a survivor that has moved looks just
  /// like a leftover of an earlier run, until it is clear that the listed ranks will not come.
  void call_callers(const CallHandler& on_running);
  [[nodiscard]] bool is_nearly_out_of_time() const;
  /// The roster that `message` carries, if it is whole.
  [[nodiscard]] std::optional<Roster> roster_in(const Letter& message) const;
  /// Whether the run began with this very process.
  [[nodiscard]] bool is_founder_in(const Roster& roster) const;
  /// Takes this process's address from a connection to a rank that has the roster.
  void learn_own_address(const Outcome& outcome);
};

}  // namespace landfall::bootstrap
