# The recovery loop died in an outage of the keeper

**Showed.** A model-made trial stopped the launcher for 15 s under the unchanged `survivor.cpp`.
The job failed in 3 of 3 runs, and the error said that what listened there was no keeper.

**Cause.** A save that the keeper did not answer gave `bad_checkpoint`, as did the failures that
must end a job. The loop also gave a process's first view no second try. The message was that of a
relay's refusal.

**Fix.** Such a save gives `save_skipped`, and the examples and `replay` go on. `finish` gives
`no_keeper`, which they wait out.

**Test.** `example_dies_in_keeper_outage.sh` and `replay_gives_up_a_sound_checkpoint.sh`.

**Tried.** See [What a run may save over](../what-a-run-may-save-over.md).
