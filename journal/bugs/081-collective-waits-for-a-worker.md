# A collective's error waited for a free worker, and could blame the wrong rank

**Found by** a model-made test of the collectives. This entry covers two reports with one cause.

**How it showed.** With every worker in a task of 15 s, a barrier's `ready_at` was 15.3 s after a kill. And
a rank that closed from another callback told the others that it had "closed its node", where the cause was a
third rank's loss.

**Cause.** Only a job revoked the channel and made the result.

**Fix.** The node revokes the channel itself, at the latest as it closes. Steps that were queued earlier post
nothing more, so the callback runs inside a job that was queued at the failure, and `ready_at` is that job's.

**Test.** `BusyWorkers.DelayNeitherTheRevocationNorTheQueueingOfTheError` fails without the fix.

**Cost.** See [111](111-multicast-previous-incarnation.md).
