# One fault after another started the clock again

**Found** by schedules of flows, and by the [stricter rule](R66-detours-were-not-timed.md) for detours.

**Cause.** An announcement that crossed counted as progress. Its tile's clock then began from nothing, at the other end. And a peer's second
silence was timed as if there had been no trouble before it.

**Fix.** After a fault, only a payload or a large packet's worth of frames is progress. The sender says how long its messages were held up, and
the tile's clock goes on from there. A silence soon after a fault completes the evidence.

**Test.** The `LateError` scripts in `tests/sim/scripts/verdicts_test.cpp`.

**Wrong guesses.** I first joined the clocks at the sender, which does not hear of a tile's faults across a noisy path. Joining them between slow
hosts lost healthy peers, whose tiles need seconds to get going. And a silence that counted after a fault of any age failed
`BulkWaiting.ForASenderThatPausesLongAfterAFaultIsNoEvidence`.

**Cost.** One unused field of a frame, and one look at an empty map for each chunk.
