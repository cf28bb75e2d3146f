# R2: an offer that succeeded with no arrival

**Found.** Once, by the model-made script `z_offers_copies`: a send of 1 MiB succeeded, and its receiver was killed with no record of it. [The record was not kept](../checks-of-0.4.md).

**Cause.** The script's checker explains such a send by the first open receive that is large enough. Offers are accepted out of order, so a small send can take a large one's receive,
and leave it none. That needs a kill while several accepted offers of one tag are in the ready queue.

To recreate it, the script's unchanged client ran on c8457b1c, with three ranks and the script's streams of offers to rank 0. That rank's worker got a long task just after it had
accepted a backlog of offers, and the rank was killed during the task. Each run had six kills.

| Run | Checker | Sends explained by a callback that died | Alarms |
|---|---|---|---|
| Long task | The script's | 272 | 41 of "false or early success, received at None", 22 of them for 1 MiB, and gaps in their streams |
| The same record | Pairs an offer only with a receive of its size | 313 | None |
| No long task | Either | 0 | None |

So the pairing gives that very alarm, most often for the largest size. As in the first log, the stream's other successes end at the same instant.
The lost record itself can never be checked, and the journal does not say whether it had the gaps too.

**Fix.** None in the library.

**Test.** The three `Offer` forms of [`TrueSuccess.WithAKillAtEachStep`](record-R01-a-send-that-was-not-received.md), which need no pairing and include 1 MiB.

**Wrong guesses.** Kills at random moments do not show it: twelve of them left one callback in a queue.

**Cost.** None.
