# A finished job with `--stage` hung, and then gave 255

**Found** by a model-made test with random faults.

**How it showed.** A job with `--restart` lost a host for good, and the other ranks finished. The supervisor tried that host until its
restarts were spent, for five minutes by default, and failed a job whose checkpoints were already deleted.

**Cause.** A job with a named stage was taken for a script that might yet need the rank, although every other script had exited.

**Fix.** Once only ranks that are shut out remain, those whose hosts do not answer within 5 s are ended. If the restarts run out
sooner, but after a final commit without that rank, it is left out, so that the others' scripts can end.

**A wrong guess.** The first fix ended them all, whatever the stage. Five old tests then failed, such as
`slurm/slurm_kills_restarted_script`: a restarted script that has missed its stage may still store the results.

**Test.** `launcher/finished_stage_waits_for_a_lost_host`.

**Cost.** None.
