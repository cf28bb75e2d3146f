#pragma once

#include <cstdint>
#include <string>

#include "launch/command.hpp"

// The shell script that stands between ssh and a rank on another host. The secret and the hosts
// file come on its standard input, so no command line shows them. Then come orders, one a line: a
// signal's name, or `end_if_stopped`. It ends the rank when the input ends, which it does however
// the launcher goes.
namespace landfall::launch::keeper {

inline constexpr const char* end_if_stopped = "end_if_stopped";

/// What the launcher knows as it starts a rank.
enum class Start : std::uint8_t { first, again, again_in_started_job };

/// `program` under a keeper, in this process's working folder. Unless `cue` is empty, it is printed
/// as a line of the errors each time that the rank is through `join`.
Command around(const Command& program, Start start, const std::string& cue);

std::string input(const std::string& secret, const std::string& hosts);

}  // namespace landfall::launch::keeper
