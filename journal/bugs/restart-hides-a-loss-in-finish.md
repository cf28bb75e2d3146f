# A restart hid a loss during `finish`, or did all the work again

**Found** by a model-made campaign of faults at a job's end, in 3 of 400 jobs, and by reading. It is
[an earlier bug](rank-lost-while-finish-clears-the-folder.md) in two other forms.

- Each rank ran in a loop of the user's, with `landfall keeper`. One was cut off or killed while `finish` cleared the folder. Its
  restart got `finished` and exited with 0, so every loop gave 0 with results missing.
- Under `--restart`, all ranks were killed at that point. The job "resumed" from the empty folder, and started afresh.

**Cause.** The earlier fix changed only how the status is counted. `join`, the restarts and the resume still took the work to end
at the final commit.

**Fix.** All of them now ask `Job::is_past_its_work`. From the first commit of `finish` on, nothing is restarted or resumed, and a
restart by other means fails in `join`. The other ranks clear the folder, and their view waits for no replacement.

**Cost.** If all ranks are lost there, the job fails, and what is left of its checkpoint stays for the next run.

**Tests.** `checkpoints/own_loop_hides_loss_in_finish` and `checkpoints/loss_in_finish_starts_afresh` both failed before.
