# A refused post revoked its channel after a cancel or in a new session

**Found.** By a model-made test of endings: see ../finds/endings.md. Both programs worked on 0.4.

**Cause.** Only a repeat ended the gap that a refused post leaves.

**Fix.** A gap ends as a pending post in its place would: when the cancel of an earlier post with a
peer in common wins, or when its peer's session ends. The engine gives `Refusals` the order of each
such event, so a post that is refused after it keeps its gap.

Receives from different single ranks no longer share a gap, so each may be repeated
(`AtTheLimit.RefusedReceivesFromDifferentRanksMayEachBeMadeAgain`).

**Test.** `AtTheLimit.RefusedPostsEndWithAnEarlierOneThatIsCancelled`,
`AtTheLimit.ARefusedReceiveOutlivesTheCancelOfOneFromAnotherRank`, and
tests/faults/endings/refusal_revokes_*.sh.

**Cost.** One call for each cancelled operation and each change of a peer's state.
