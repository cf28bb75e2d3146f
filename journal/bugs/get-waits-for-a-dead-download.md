# A get soon after a readmission waited for ever

**Found** by a model-made test of the clients. A getter with 100,000 gets pending was stopped for 9 s, and both ranks readmitted each other
at once. 40 repeated gets never ended, and nor did any later get of their blocks.

**Cause.** A loss ends the downloads at once, but fails the gets 1,000 in a step. A get that waited for its turn still pinned the cache's entry
of a dead download. A new get found that entry and waited for it, and its own pin then kept it.

**Fix.** An entry whose download has failed leaves the cache's index in that step. It counts against the cap until its last pin has gone.

**Test.** `StoreScripts.AGetAfterAReadmissionDoesNotWaitForTheDownloadOfThoseThatAreStillFailing` failed before.
