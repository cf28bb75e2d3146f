# Two backups of one job of 0.4, in one folder, are refused (open)

**Found** by [a model-made test](../finds/upgrades.md) of the operator's work.

**Cause.** 0.4 wrote no history, and its nonces are random. So checkpoints 1 and 3 of one job are the same files
as those of two jobs with one subject.

**Fix.** None is possible. `BackupsOfTwoHistoriesOfTheLastReleaseAreRefusedAndKept` requires the refusal of just
such a folder. To open it and delete the older one could lose another job's only checkpoint. To keep that would let
the next job resume from it after `finish`. The message now names both possibilities.

**Test.** `backups_of_one_old_job_are_refused.sh`, which is expected to fail.
