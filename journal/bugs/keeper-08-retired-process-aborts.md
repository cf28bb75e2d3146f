# A retired process aborted the job, or forked its log

**Found** by a model-made test of the keeper ([find 8](../finds/keeper.md)).

**Cause.** The caller was judged by whatever log it found, and the keeper passed the abort on in its
own name.

**Fix.** Its entry goes through a sure keeper, which refuses one about a job that it lacks, and
passes it on in the caller's name.

**Test.** `Keepers.LetNothingBeWrittenToAnOldOrEmptyLog`, `keeper/retired_abort_on_an_old_log`,
`keeper/retired_process_aborts`.

**Cost.** While the keeper of a job with views is down, a rank's abort reaches the ranks but not the
log.
