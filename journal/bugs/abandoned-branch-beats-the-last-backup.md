# A backup resumed from a branch that the user had abandoned

**Found** by a model-made test of the operator's tools.

**How it showed.** Backups went to one place and deleted nothing. The user once went back to an early one. The backup then had
`checkpoint-76` of the abandoned run, with 610 tasks, and `checkpoint-14` of the present one, with 1,449. The job resumed with 610, and
deleted the other.

**Cause.** Both branches inherit one history, and a lower number of the same history was taken for an ancestor.

**Fix.** A seal names the runs that led to it, each with its first number. An older checkpoint that this lineage gives to another run
is a rival, so `restore` names both and deletes neither. Comparing steps was not taken: a step is any number.

**Cost.** 16 bytes of the seal for each run, and the image version 2 for such a seal. Two branches that 0.6 wrote still look like one.

**Test.** `checkpoints/abandoned_branch_beats_the_last_backup` fails on 0.6.
`InAFolder.ABackupThatDeletesNothingIsRefusedOnlyIfItHasAnAbandonedBranch`.
