# The Slurm recipe's keeper mended nothing while no rank followed it

**Found** by [a model-made test](../finds/restarts.md) of the recipe. After a cleaner between stages or in a script's last step:

1. A rank that failed by itself after the final commit was restarted, and the job gave 0.
2. A job gave 137 for a failure that it had made up for.
3. The next stage had no keeper.

Just after a swap of the folder, a failure was also booked on an earlier stage, and the job gave 0. And the watcher forgot
the tasks that had ended before a swap, so a stopped rank held the nodes. It now remembers them.

**Cause.** A keeper that nobody follows leaves a cleared folder alone, since the user may want it for the next job. The recipe's
folder belongs to one job, which is judged by its log at the very end.

**Fix.** The recipe tells its keeper that it ends with the job, so it mends as a launcher's does. A failed process that has joined
and is not in the log waits up to 5 s for that.

| Option | Outcome |
|---|---|
| Count the failure of every joined process that the log lacks | Not built: a script may run a job of its own in another folder |

**Tests.** failure_after_a_cleaner_gives_0.sh, cleaner_revives_a_mended_failure.sh, cleaner_between_stages.sh,
failure_during_a_swap_gives_0.sh and swap_makes_a_stopped_rank_hold_the_nodes.sh in tests/faults/restarts.

**Left.** Mending takes about half a second. By reading, a stage that begins or a job that ends in that time still fails.
The watcher misses a record that is taken before its next look.

**Cost.** None for a healthy job.
