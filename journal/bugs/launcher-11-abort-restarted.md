# An abort was restarted

**Found.** By a model-made test of the operator's tools. The Slurm recipe restarted it. A model-made
test of the keeper saw `landfall run` do so on a full disk (keeper 16).

**Cause.** The recipe went by the exit status, and the launcher by the log alone.

**Fix.** A process that exits for an abort leaves [a note](../job-status.md) on its own host, which
both read. The recipe also asks the log.

**Test.** `LocalJobEnd.AnAbortThatTheLogCannotTakeIsNotRestarted`, and `an_abort_is_not_restarted`
in tests/slurm/run.

**Cost.** One small file for each rank.
