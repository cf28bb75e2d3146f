# `replay` failed on a graph that runs ahead

**Found.** By a model-made test of the store and `replay`. 1.2 million small blocks met the limit on
pending operations.

**Cause.** The window limited bytes and receives, but not sends.

**Fix.** At most 2^18 sends are in flight. The rest wait in the order of need, and the one that is
needed first always goes.

**Test.** `Dataflow.SendsBeyondTheWindowWaitInTheOrderOfNeed` and
`Replay.DigestIgnoresRanksWorkersAndWindow`.

**Wrong guesses.** Counting sends at admission is not enough, since a task must be admitted when the
graph itself holds the window.

**Cost.** One comparison for each send.
