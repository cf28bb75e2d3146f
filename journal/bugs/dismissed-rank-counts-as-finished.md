# A rank that leaves as planned counts as finished, and its successor undoes work

**Found by** `pool/notice_outlasts_a_slow_clock`, a model-made test, which failed once in about 100 crowded runs.

**How it showed.** The next view began without the drained rank 0.1 s after its departure, although its successor was ready. The successor
then ended that view, and 36 steps were done again.

**Cause.** From reading, and the order of the lines. The dismissed process closed its node, and told a peer that called just then that it was closing. If the
peer's report came before the process's own farewell, the keeper entered `finish`. A finished rank is not open, so no view waits for it.

**Fix.** The close of a dismissed process is entered as its retirement, as its farewell is.

**Test.** `Keepers.KeepTheRankOpenIfADismissedProcessIsSeenToClose`. The script's failure did not repeat, so no run on processes shows the fix.

**Cost.** None.
