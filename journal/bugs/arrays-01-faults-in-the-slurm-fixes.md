# Five faults in and beside the Slurm recipe's fixes

**Found.** By [a model-made test](../finds/arrays.md) of those fixes.

1. **A failed job gave 0 once its folder was swapped or cleaned.** A file was the only record of a restarted process's failure.
   The recipe now takes Slurm's word only without `RESTARTS`, and a task puts its failures back before it marks its success.
   The cost is 255 for a finished job with `RESTARTS` whose marks were taken.
2. **A restart that was stopped before it joined held the nodes.** It came with the wait for restarted scripts. Only the task's own
   host can see a stop, so a restarted task now has a process that looks each second, and keeps a file in the folder while it sees one.
   A heartbeat would also notice a stop of that process itself. But a full or slow folder would then get a working script killed,
   which is worse, so it was not built.
3. **A folder that was away for a moment ended the watcher.** It now looks again.
4. **After a cleaner, a restarted script was still killed.** The watcher now remembers each record that it has seen, at the cost of
   listing the folder each second, and a second less often for each 1,000 files. I thought that enough, but the job then gave 137 with its results stored, since
   [the log had gone too](restarts-01-slurm-keeper-stops-mending.md).
5. **A restarted script that missed two stages was killed too.** I found that while fixing 4. Only a failure in the last stage was
   waited for. Now any is, if no process has had its rank since.

**Tests.** The scripts of tests/faults/arrays.
