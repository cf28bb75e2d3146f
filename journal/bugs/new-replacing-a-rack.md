# Many ranks that were replaced at once could bury each other

**Found by.** A model-made run that replaced 64 of 512 ranks on one loaded machine, and did not finish.

**How it showed.** The replacements named each other at `join_timeout`, or joined after half a minute. Many of the survivors' `readmit` calls failed meanwhile.

**Cause.** A livelock under overload. A survivor readmits on `ready`, so it calls a replacement from its fence until its `join` returns. That is quadratic, and
small on real hosts: some 200 calls a second for each replacement at 512 ranks. With a few percent of a core, it is more than a replacement can answer. But
the replacements also needed each other's answers, which waited in the same queue for longer than a call lasts. And a replacement accepted up to
1,024 callers in one turn, while its own calls timed out unread.

**Fix.** Replacements fence each other first, for up to 10 s, and the running ranks only then. Another's fence counts as its answer to a claim.
A process that has calls of its own accepts 8 callers in a turn.

**Test.** `RollCallWithAFellow.*` and `RollCallTest.TakesAnothersFence*` hold the first two rules. The overload itself is a matter of timing, and has no test.

Each row is one run on shared, busy cores, with a job folder and 16 ranks to a network namespace. The hosts of 64 ranks were cut off and killed, and those ranks started on new ones.

| Ranks | Cores | Code | The last joined after | Readmissions that failed |
|---|---|---|---|---|
| 512 | 18 | Before | 48 s | 28 of 64 at rank 0 |
| 512 | 18 | The order and the limit | 21 s | 0 of 28,672 |
| 512 | 18 | All three, and the [call back](021-unreachable-ranks.md) | 23 s | 6,074 of 28,672 |
| 256 | 4 | Before | 36 s, and 34 s | 3,770 and 6,173 of 12,288 |
| 256 | 4 | The order alone | 38 s, and 33 s | 4,059 and 7,542 |
| 256 | 4 | The limit alone | Not in 70 s, nor in 45 s | All |
| 256 | 4 | All but the order | Not in 45 s, of which the claims took 30 | All |
| 256 | 4 | The order and the limit | 22 s | 177 |
| 256 | 4 | All three, with the starts spread over 16 s | 18 s after the last start | 65 |

Some 6 s of each time is the wait for the old processes to answer. The failures that are left are a known issue, which `HeavyCrowdedCore.ReadmitsEveryReplacementOfARack` shows
with 64 of 256 ranks on two cores. A replacement that cannot answer for `peer_timeout` looks like one that is cut off, and `readmit` must then fail within the 10 s like any operation.
Giving `ready` only once the replacement's `join` has returned would spread the calls, but a survivor would then hear late that the old process is fenced off. That was not built.

**Wrong guesses.** That either the order or the limit would do alone.

**Cost.** A replacement can wait 10 s longer, for another that is itself held up.
