# A replaced rank 0 put an old checkpoint over a newer one

**Found.** By a model-made test of the examples. Rank 0 was stopped just before it saved iteration 20,
and woke after its replacement had finished. The checkpoint went from iteration 105 back to 20.

**Cause.** All processes shared one draft name, and nothing kept an old one from renaming it.

**Fix.** Each writer has a folder of drafts with a random name. Before it reads the checkpoint, rank 0
lists the others, proves with a barrier that it has not been replaced, and moves them away. An old
process's next `open` or `rename` then fails, wherever it was stopped.

**Rejected.** Checking before the rename: the process may stop after the check. A lock: a stopped process
would keep it. Names by generation: the next job starts at 0 again.

**Test.** `Tomography.AnEarlierRankZeroCanWriteNothingOnceAnotherHasStarted`, which fails without
`take_over`, and `Tomography.ARankZeroThatWakesLateDoesNotShutOutItsReplacement`. The first case, with
its stop timed on the new draft, left iteration 105 in three runs of three.

**Cost.** One barrier for each attempt. The checkpoint's format is unchanged.
