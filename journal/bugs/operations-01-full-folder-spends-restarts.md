# One crash used up all restarts while the job folder was full

**Found.** By a model-made test of the operator's work.

**Cause.** The launcher dropped a retirement that it could not write, and restarted the rank. Each
replacement failed at once in `join`, for the same lack of room.

**Fix.** A full folder counts like one that hangs: the recovery waits, and says so. It waits only
while some rank runs.

**Test.** tests/faults/operations/full_folder_spends_all_restarts.sh.

**Wrong guesses.** The first fix waited even with no restart left (`recoveries/full_folder_hangs_a_failed_job`).
That such a wait starves remote hosts of their pulses. A job on several hosts has
its log in memory, and never waits.

**Cost.** None for a healthy job.
