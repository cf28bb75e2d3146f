# A short cut failed a replacement's `join`

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** After a cut of 2.5 s, `join` called the folder of a healthy job stale.

**Cause.** A connection that timed out counted as a refusal, and one round of refusals ended the search.

**Fix.** The search goes on until `join_timeout`, unless every other rank has refused, or answered as not
running, for `peer_timeout`. Refusals from this very host are believed at once. A fence that reaches nobody
goes back to the search, and a fence call that is swallowed is made again after a second.

**Test.** `Finding.AJobAcrossACutThatOutlastsACall`. It was seen to fail on the released code.

**Wrong guesses.** Letting a job mark its folder when it ends. A job that crashes cannot, and no rank knows
that it is the last.

**Cost.** A stale folder of several hosts, or a port in use, is reported after 6 s and not at once. If a host
is down, that takes `join_timeout`.
