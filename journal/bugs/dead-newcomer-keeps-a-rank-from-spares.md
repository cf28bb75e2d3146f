# A newcomer that died in `join` keeps its rank from the spares

**Open. Found** by the seeds 7003076, 7010598, 8002508 and 9003632 of `simulate-plane`, with `landfall keeper`. In each, a new process
for a vacant rank was killed between its `replace` entry and the end of its `join`. The job worked on, one rank short.

**Cause.** The log names the dead process, so spares see no vacancy. It had no lifeline yet, and its entry ended no view. Ranks look
for a newcomer only once their view is over. A launcher would have seen it end.

**A fix** would have the keeper call a holder that is in no view and has stopped asking for the roll, and retire it if it stays
silent. Silence alone is not enough, since a process that has joined need not report. It was too late in the release for a new
rule that retires ranks.

**Test.** `ASpare.GetsARankWhoseNewProcessWasKilledInJoin` is expected to fail. Its twin shows that `landfall retire` frees the rank.
