#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/notes.hpp"
#include "landfall/types.hpp"
#include "launch/command.hpp"

// The shell script that stands between ssh and a rank on another host. The secret, the hosts
// file and the list of moves come on its standard input, so no command line shows them. Then come
// orders, one a line: a signal's name, `end_if_stopped`, a receipt, a move, an echo or a pulse. It
// ends the rank when the input ends, when no pulse has come for `longest_silence`, or when the rank
// is restarted. It sends pulses of its own, as cues on standard error.
namespace landfall::launch::keeper {

inline constexpr const char* end_if_stopped = "end_if_stopped";
inline constexpr const char* has_ended = "landfall-has-ended";
inline constexpr const char* is_there = "landfall-is-there";

/// The launcher and a host outlast an outage of so long: five peer timeouts, and 30 s at least.
std::chrono::seconds longest_silence();
/// They wait this much longer, since the last pulse came before it, and a probe takes time after
/// it.
inline constexpr std::chrono::seconds time_to_get_through{4};

/// `program` under a keeper, in this process's working folder.
Command around(const Command& program);

/// `command`, after which each stream gets a line of `farewell(launch)` and a mark.
Command with_farewell(const Command& command, const std::string& launch, unsigned restarts);
std::string farewell(const std::string& launch);
/// What that mark tells. Nothing if it is of another process, which may have outlived its ssh.
std::optional<Exit> exit_in(const std::string& mark, unsigned restarts);
/// The notes of that process, which come as the mark before its farewell on standard error.
bootstrap::Notes notes_in(std::vector<std::string> marks, unsigned restarts);

/// Prints `has_ended` once that rank of that launch has no process on this host.
Command await_end(const std::string& launch, Rank rank);
/// Stands in for a pulse to each rank of that launch on this host, and prints `is_there` for each.
Command probe(const std::string& launch);

/// A terminal on the way would echo it, so each line begins and ends with `Cue::unprintable`.
std::string input(const std::string& file);
inline std::string input(const std::string& secret, const std::string& hosts) {
  return input(secret) + input(hosts);
}
/// Adds a line to the list of moves.
std::string order_to_note(const std::string& move);

}  // namespace landfall::launch::keeper
