# A cut of 34 to 39 s lost a checkpoint in memory

**Found** by a model-made test of the last copies.

**Cause.** The keeper gave two partners 8.7 s and 30 s more, but the supervisor gave up their agents after 34 s by a clock of its own.

**Fix.** The supervisor gives up no silent host while the keeper holds a retirement back.

**Test.** `keeper/cut_of_36_s_loses_the_last_copies`.

**Cost.** Two partners that are lost for good hold up the job for all 39 s. [A way round that](near-folder-drops-confirmed-steps.md) was undone.
