#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <vector>

#include "bootstrap/directory.hpp"
#include "bootstrap/interfaces.hpp"
#include "bootstrap/switchboard.hpp"

namespace landfall::bootstrap {

using Roster = std::vector<wire::Member>;

/// How long one call may take. It outlasts a lost SYN, which is sent again after a second.
inline constexpr std::chrono::seconds call_timeout{3};

/// A process inside `join`: what every stage of it works with.
struct Newcomer {
  const Options& options;
  Directory& directory;
  const Interfaces& interfaces;
  const os::Descriptor& listener;
  Switchboard& switchboard;
  Clock::time_point deadline;

  wire::Member self;
  /// Whether the address in `self` is more than a guess.
  bool is_settled;
  /// Replacements that have fenced here meanwhile.
  std::map<Rank, wire::Member> replacements{};

  [[nodiscard]] Letter letter(wire::Purpose purpose, Rank target) const;
  /// The answer `joining`. A fence is noted, for the roster.
  Letter put_off(const wire::Greeting& greeting);
  /// Gives that answer to everyone from now on.
  void put_off_everyone();
  /// Keeps `member` if it is the newest process of another rank so far.
  void note_replacement(const wire::Member& member);
  void apply_replacements(Roster& roster) const;

  /// Calls a rank where the directory lists it. The handler may run at once.
  void call(Letter letter, const CallHandler& handler);
  /// The roster that `letter` carries, if it is whole.
  [[nodiscard]] std::optional<Roster> roster_in(const Letter& letter) const;
  /// Takes this process's address from a connection to a rank that has the roster.
  void settle_by(const Outcome& outcome);
};

}  // namespace landfall::bootstrap
