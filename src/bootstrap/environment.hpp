#pragma once

#include <chrono>

#include "landfall/options.hpp"

namespace landfall::bootstrap {

/// Where a process gets its rank and its job's size.
enum class Place : std::uint8_t {
  given,     ///< The caller has set them.
  required,  ///< From the variables. If they have none, a wrapper may have dropped them.
  optional,  ///< The same, for a caller that joins no job if they have none.
};

/// Fills in `options` from the variables, unchecked. It keeps the ways of meeting that are set,
/// since what the variables must say depends on those.
Options read_environment(Options options, Place place);
/// As `Options::from_environment`, for a tool that starts ranks unless it has been started as one.
Options options_for_a_tool();

/// A launcher sets it to the id of the process that it starts. Only that one has a default stage.
inline constexpr const char* pid_variable = "LANDFALL_PID";
/// A launcher of several ranks sets it to their job folder or hosts file.
inline constexpr const char* meeting_variable = "LANDFALL_RANKS_MEET_AT";
/// From `run --hosts`: the addresses at which it calls rank 0's host, with commas between them.
inline constexpr const char* called_at_variable = "LANDFALL_CALLED_AT";
/// From a supervisor: this restart comes ahead of a plan, and must wait until its rank is open.
inline constexpr const char* successor_variable = "LANDFALL_SUCCESSOR";
/// From `run --max-ranks`: only so many ranks found the job. The higher ones begin as vacancies.
inline constexpr const char* founders_variable = "LANDFALL_FOUNDERS";

/// Whether a launcher other than srun, such as mpirun, has started this rank.
bool is_under_another_launcher();
/// For one that no option stands for. Empty if it is not set.
std::string launchers_variable(const char* name);
/// By `founders_variable`, of a job of that size.
Rank count_founders(Rank size);

/// LANDFALL_SHARDS, which no option stands for. 0 if it is not set.
///
/// Over 1, it keeps the engine split among so many shards. That gains a test their paths on a small
/// or quiet rank, and a measurement a fixed number. It is off because a loaded rank splits by
/// itself, and a quiet one would pay a wake-up for each message. 1 turns shards off, to compare.
/// See journal/shards.md.
std::uint32_t shards_from_environment();

/// For a launcher, whose other variables may be valid only on the ranks' hosts.
std::chrono::milliseconds peer_timeout_from_environment();
std::chrono::milliseconds join_timeout_from_environment();
/// LANDFALL_SLOW_AFTER: for how long a host must be slow to be drained. 0: none is.
std::chrono::milliseconds slow_after_from_environment();

}  // namespace landfall::bootstrap
