# Finds

## ticking_rank_holds_final_commit.sh (new: the code from before ends with 0)
Steps: `landfall run --hosts` with a `--remote-start` that appends ssh's errors to a file (`2>>ssh.log`; also seen once, for 20 s, with `| grep -v BANNER`). Each rank has a monitor that prints a line a second.
Got: the final commit never comes, and nothing is logged. Promise: running.md, "The commit waits only a few seconds for output ... that `--remote-start` holds back".
Cause: tools/launch/output_gate.cpp:76-77. Without a pulse it waits until *both* streams have been still for 3 s, although the echo has already come on the one that moves.

## future_of_a_callbacks_task_hangs.sh (the code from before ends with 0; the release hangs too)
Steps: GCC, team of two. The worker waits on a `std::future`. A later callback, which thread 0 runs after a second, fulfils it in an `omp task`.
Got: a hang with thread 0 idle. Promise: schedulers.md, "Waiting". Cause: openmp_team.hpp `tasks_of_thread_zero` and `are_tasks_overdue` count only workers in `block_on`, so an overdue callback's tasks are left to the workers that made it overdue.

## sibling_of_a_waiting_task_hangs.sh (the code from before ends with 0; the release hangs too)
Steps: GCC, team of two. One callback makes two tasks: the first receives with `block_on`, the second sends.
Got: a hang with thread 0 idle. schedulers.md says thread 0 takes tasks "if none has begun", but names only detached tasks as a hang. Cause: `has_only_unstarted_tasks` (libgomp_group.hpp) and `may_close` (openmp_team.hpp).

## logged_errors_fail_excused_kill.sh (new: the code from before ends with 0)
Steps: the same `2>>ssh.log`, `--min-ranks 1`, and rank 1 gets SIGKILL after the final commit.
Got: 137, "its output may be missing", although nothing is. Promise: running.md, the exit status table. Cause: `OutputGate::Echo::is_missing` needs two echoes or a farewell, and the error stream never comes to the launcher.

Runs of each of the four: 5 of 5 with the trigger (four of them at once), and it holds in 1 of 1 with CONTROL=1. The release passes the two launcher scripts.
