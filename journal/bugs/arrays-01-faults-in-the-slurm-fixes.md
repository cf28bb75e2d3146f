# Four faults in and beside the Slurm recipe's fixes

**Found.** By [a model-made test](../finds/arrays.md) of those fixes.

1. **A failed job gave 0 once its folder was swapped or cleaned.** A file was the only record of a restarted process's failure.
   The recipe now takes Slurm's word only without `RESTARTS`, and a task puts its failures back before it marks its success.
   The cost is 255 for a finished job with `RESTARTS` whose marks were taken.
2. **A restart that is stopped before it joins holds the nodes.** This is open. It came with the wait for restarted scripts,
   which stays, since the code from before killed a script that was storing the results.
3. **A folder that was away for a moment ended the watcher.** It now looks again.
4. **After a cleaner, a restarted script is still killed.** This is open, with no attempt. The watcher could remember each
   failure that it has seen.

**Tests.** The scripts of tests/faults/arrays.
