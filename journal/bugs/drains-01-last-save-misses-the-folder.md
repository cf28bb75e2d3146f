# A job that was told to end lost the work since its last save to the folder

**Found.** By a model-made test with both levels, in which one host got SIGTERM up to 0.1 s before
the others. The job said that it would save and then fail. In 4 of 10 runs the next run restored
step 10 and not step 30.

**Cause.** Only a save at which half leave waits for the folder. But a closing job ended at any
departure, and so at that of the first host, whose save had gone only to memory.

**Fix.** The job does not begin to close while a departure is under way. And once half are due, the
keeper dismisses nobody for a save that knew of fewer, so the next view saves again. Then 22 of 22
runs restored the last step.

A detached job also left no status in 7 of 8 such runs: its supervisor handed over to a host that was
about to leave too. The supervisor of a closing job now stays in office, and 13 of 13 runs had one.

The same work was lost when a single host had SIGTERM and its rank had nowhere to go. Without
`--restart`, such a job now closes too, and plans half of its ranks to leave. It goes on if a spare
comes before the save. With `--restart` the rank counts as lost, and the others keep the checkpoint.

**Test.** `faults pool/last_save_misses_the_folder`, `faults pool/needed_host_takes_the_last_save`, and
`Drain.OfHalfTheMembersWaitsForASaveThatReachesTheFolder`. [One rule](drains-02-host-with-nowhere-to-go.md) has since
replaced the half that had to leave.
