# A save behind an interrupted restore got invalid_argument

**Showed.** A model-made search queued saves behind each `restore`, and ended views at random
moments. Most runs had saves that failed with `invalid_argument`, on which the recovery loop ends
the job.

**Cause.** The save found that no `restore` had succeeded, before this rank's watch had seen the
view end.

**Fix.** After a failed `restore`, later calls repeat its code.

**Test.** `Refusal.CallsBehindARestoreWhoseViewHasEndedAskForTheNextView`.

**Tried.** Nothing else.
