# `status` reported the old process of a replaced rank

**Found.** By a model-made test of the operator's tools. The old process had woken and still held the
port that the hosts file names. `status` said that nobody was held up, while the real rank was stuck.

**Cause.** The first answer for a rank counted, and the roster was followed only for silent ranks.

**Fix.** A process that knows of its replacement declines to answer. Since it may not know yet, the query
also keeps the newest generation that any answer or roster gives for a rank, drops the
report of an older one, and asks at the roster's address. It reads three rosters, since the first may
be the old process's own.

**Test.** `StatusByHosts.ShowsTheReplacementAndNotTheOldProcessThatHoldsThePort` failed with neither
part of the fix.

**Cost.** Two more calls for each `status`.
