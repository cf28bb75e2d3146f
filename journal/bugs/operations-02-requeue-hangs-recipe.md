# A requeue hung the Slurm recipe, and left its folder

**Found.** By a model-made test of the operator's work.

**Cause.** The trap for SIGTERM ran `scancel` in the foreground, which does not return while the job
is being requeued. Slurm killed the script 30 s later, before it had cleaned up.

**Fix.** It runs in the background, and the clean-up ends it, so that it cannot signal the next attempt.

**Test.** tests/faults/operations/requeue_hangs_batch_script.sh.

**Cost.** None.
