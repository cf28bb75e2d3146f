#pragma once

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// The promise is 10 s. The rest is for real machines, whose threads wait for cores.
inline constexpr Duration error_deadline = 8s;

/// Right bytes, once, to the right receive, and every outcome explained.
void check_delivery(const History& history, Verdict& verdict);
/// The order of completions and of matching, and what a cancel takes with it.
void check_order(const History& history, Verdict& verdict);
/// Sticky failure, fresh sessions and true events.
void check_sessions(const History& history, Verdict& verdict);
/// No rank takes a message from a process whose replacement has joined.
void check_incarnations(const History& history, Verdict& verdict);
/// No process has heard of one that never joined. The other checks rely on this.
void check_members(const History& history, Verdict& verdict);
/// Long faults are reported in time, and short ones not at all.
void check_timing(const History& history, Verdict& verdict);
/// Messages move, or fail in time, while a bad link has a detour.
void check_detours(const History& history, Verdict& verdict);
/// Whether a rank that is in session with its process has revoked its channel.
bool is_revoked(const History& history, const Record& record);
inline constexpr const char* has_a_taker = "has a receive waiting for it";
/// Why a pending operation cannot be left waiting, or null.
const char* reason_to_end(const History& history, const Record& record);
/// The first thing that has yet to happen, and must if no fault is in force and applications hold
/// nothing back.
void check_nothing_is_owed(const History& history, Verdict& verdict);

}  // namespace landfall::sim
