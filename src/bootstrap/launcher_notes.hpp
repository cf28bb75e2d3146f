#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "bootstrap/address.hpp"
#include "landfall/options.hpp"
#include "wire/member.hpp"

// A hosts file does not say whether its job has started. So `landfall run --hosts` and a rank tell
// each other through files beside the rank's private copy, whose names add these endings to its
// own. What the launcher starts may be a script, which runs several programs in turn.
namespace landfall::bootstrap::launcher_notes {

/// It exists if no earlier process had this rank.
inline constexpr const char* first = ".landfall-first";
/// It exists in a restart, and becomes `rejoined` when a program of that restart has joined.
inline constexpr const char* again = ".landfall-again";
inline constexpr const char* rejoined = ".landfall-rejoined";
/// With a command's mark after it: some rank has been through `join` in that command.
inline constexpr const char* started = ".landfall-started-";
/// Likewise: this rank has, and that program is over.
inline constexpr const char* passed = ".landfall-passed-";
/// Likewise: this rank was waiting in that command's `join`, so its job may begin without it.
inline constexpr const char* waited = ".landfall-waited-";
/// With a run's mark after it: this rank's script has gone on from its program in that run.
inline constexpr const char* done = ".landfall-done-";
/// It exists if this rank's last program exited with 0, and no rank has joined a later run.
inline constexpr const char* between = ".landfall-between";
/// A named pipe, into which a rank writes marks, one a line. Those of its run and its command come
/// before `join` returns.
inline constexpr const char* joined = ".landfall-joined";
/// With a rank after it: that rank has exited, and will not be restarted. Alone: many have.
inline constexpr const char* finished = ".landfall-finished-";
/// The launcher's name server gives this address for rank 0's host, so its surveys call there.
std::string called_at(const Address& address);

/// It holds a text that is new each time that `run --hosts` starts a job.
inline constexpr const char* launch_variable = "LANDFALL_LAUNCH";
/// With a job folder, `landfall run` and the Slurm recipe set it to `restart_note`. They make that
/// file before each restart, and the `join` that succeeds removes it.
inline constexpr const char* restart_variable = "LANDFALL_RESTART_NOTE";
std::string restart_note(const std::string& job_dir, Rank rank);

/// A mark has this length. It is one of these letters, and a checksum in hexadecimal digits.
inline constexpr std::size_t mark_digits = 8;
inline constexpr char of_command = 'c';
inline constexpr char of_run = 'r';
inline constexpr char of_success = 's';  ///< The program exits with 0.
inline constexpr char of_next = 'n';  ///< The script has come to the `join` of this next command.

/// Of this process's command line.
std::uint32_t command_checksum();

bool has(const Options& options, const std::string& note);
/// Whether this is a restart that has yet to join, and has that note for this process's command.
bool has_for_command(const Options& options, const char* note);
/// Whether this is a restart that has yet to join, and an earlier process was `done` with `run`.
bool is_done_with(const Options& options, const wire::Run& run);
/// Whether a launcher looks after this rank's restarts, and has not made one since its last `join`.
bool says_no_restart(const Options& options);
/// Whether the launcher would restart that other rank if its process had ended.
bool would_restart(const Options& options, Rank rank);
/// The same in all processes that one launcher starts for a whole job. Empty if there is none.
std::string launch_of(const Options& options);
/// The options, less what the launcher set for an earlier program of this rank's script.
Options without_spent_marks(Options options);
/// These two do nothing under another launcher. The first is for the start of `join`.
void tell_of_next_program(const Options& options);
void tell_of_join(const Options& options, const wire::Run& run);

}  // namespace landfall::bootstrap::launcher_notes
