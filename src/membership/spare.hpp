#pragma once

#include <exception>
#include <string>

#include "landfall/options.hpp"
#include "membership/job.hpp"

namespace landfall::membership {

/// Another process has filled the vacancy that this spare was about to take.
struct VacancyFilled : std::exception {};
/// See `Job::takes_only_at_a_save`.
struct ViewMissed : std::exception {};

/// Waits until the log of the job that `options` name shows a retired rank, and returns that.
/// In a stage that has yet to begin, it may also return one that a spare took in an earlier stage.
/// If the job ends first, the process exits with 0. Throws `Exception`.
Rank await_vacancy(const Options& options);
/// For a restart that comes ahead of the job's plan, or too late for it. It tells the log that it
/// is up, and waits until its rank may be filled. In an earlier stage it returns at once, and in
/// one that has yet to begin once it has become its rank's process.
void await_turn(const Options& options, bool has_missed_a_view = false);
/// For a spare that has joined as `options.rank`.
void note_taken_by_spare(const Options& options);
bool was_taken_by_spare(const Options& options);
/// The empty file in a job folder that says so.
std::string file_of_taken_rank(Rank rank);
/// For a rank that the operator has declared dead, so that a spare starts it in the next stage.
void leave_to_spares(const Options& options, const Job& stage, Rank rank);

/// Ends a spare or a restarted process whose job has no work for it, so that the program need not
/// know of such processes.
[[noreturn]] void exit_unneeded();

}  // namespace landfall::membership
