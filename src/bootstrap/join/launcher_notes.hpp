#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "bootstrap/address.hpp"
#include "landfall/options.hpp"
#include "wire/member.hpp"

// A hosts file does not say whether its job has started. So `landfall run --hosts` and a rank tell
// each other through files beside the rank's private copy, whose names add these endings to its
// own. What the launcher starts may be a script, which runs several programs in turn.
namespace landfall::bootstrap::launcher_notes {

/// It exists if no earlier process had this rank, and otherwise `again` does.
inline constexpr const char* first = ".landfall-first";
inline constexpr const char* again = ".landfall-again";
/// Either becomes this when a program has joined.
inline constexpr const char* rejoined = ".landfall-rejoined";
/// With a command's mark after it: some rank has been through `join` in that command.
inline constexpr const char* started = ".landfall-started-";
/// Likewise: this rank has, and that program is over.
inline constexpr const char* passed = ".landfall-passed-";
/// Likewise: this rank was waiting in that command's `join`, so its job may begin without it.
inline constexpr const char* waited = ".landfall-waited-";
/// With a run's mark after it: this rank's script has gone on from its program in that run.
inline constexpr const char* done = ".landfall-done-";
/// With the mark of a run or a life, and again with a command's after that: this rank had that
/// command there, and is not known to have finished it.
inline constexpr const char* ran = ".landfall-ran-";
/// A run may have begun with this rank, unseen. It also exists with the marks of a size and of the
/// rank's last run of that size after it.
inline constexpr const char* retries = ".landfall-retries-";
/// It exists if this rank's last program exited with 0, and no rank has joined a later run.
inline constexpr const char* between = ".landfall-between";
/// A named pipe, into which a rank writes `script_marks`, one a line. Those of its run and its
/// command come before `join` returns.
inline constexpr const char* joined = ".landfall-joined";
/// With a job's size after it: the number of the last such run of this script, and then its lives.
inline constexpr const char* lives = ".landfall-lives-";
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
/// They set this too if they may restart the rank. Its marks then go to the file whose name adds
/// `trail` to that one's, and a restart reads them in place of the notes.
inline constexpr const char* may_restart_variable = "LANDFALL_MAY_RESTART";
inline constexpr const char* trail = "-marks";

/// What a restart must know of the end of its rank's trail: `done`, `ran` and `retries`.
std::vector<std::string> notes_on(const std::vector<std::string>& marks);

/// Of this process's command line.
std::uint32_t command_checksum();

bool has(const Options& options, const std::string& note);
/// Whether this is a restart that has yet to join, and has that note for this process's command.
bool has_for_command(const Options& options, const char* note);
/// Whether this is a restart that has yet to join, and an earlier process was `done` with `run`.
bool is_done_with(const Options& options, const wire::Run& run);
/// Likewise, if `holder` or its run `ran` with another command line than this one's.
bool ran_another_command(const Options& options, const wire::Member& holder);
/// Whether a launcher looks after this rank's restarts, and has not made one since its last `join`.
bool says_no_restart(const Options& options);
/// Whether the launcher's notes show that no process of this rank has been through `join`.
bool is_in_first_join(const Options& options);
/// Whether the launcher would restart that other rank if its process had ended.
bool would_restart(const Options& options, Rank rank);
/// The same in all processes that one launcher starts for a whole job. 0 if there is none.
std::uint32_t launch_checksum(const Options& options);
/// The options, less what the launcher set for an earlier program of this rank's script.
Options without_spent_marks(Options options);

/// What a gathering process knows of its rank's past, under `run --hosts`.
struct Past {
  std::uint32_t last_run =
      0;                  ///< Stands for the last that the rank has joined. 0: none, or unknown.
  bool is_retry = false;  ///< Whether it `retries`.
  /// Those of that run. One that still gathers has missed its roster, and is in that program.
  std::set<std::uint64_t> lives{};
};
Past read_past(const Options& options);

/// These do nothing under another launcher. The first two are for the start of `join`.
void tell_of_next_program(const Options& options);
void tell_of_attempt(const Options& options, std::uint64_t life);
void tell_of_join(const Options& options, const wire::Run& run,
                  const std::vector<wire::Member>& roster);

}  // namespace landfall::bootstrap::launcher_notes
