# `finish` deleted the checkpoint of a result that a filter or a job of one could not get written

**Found** by a model-made test of the output, with the launcher's output on a full disk.

**Cause.** A job of one within a launch is its own keeper, and so had no gate. And a filter such as `sed` holds the result until the rank
has exited, so the gate saw no write fail.

**Fix.** In both cases `finish` asks the rank's parent on the board. The launcher then writes and syncs what has come, and reserves 256 KiB
beyond the end of its file. If either fails, it ends the job, and the checkpoint stays.

**What remains.** The host can be lost while the result is still in the filter. That gives it up only after `finish` has returned, so a fix
would have to keep the checkpoint past `finish`. These ways were weighed, and none was built:

| Option | Why not |
|---|---|
| Leave it until the launcher deletes it at the job's end | The launcher may not see the folder, and a script that goes on finds it full. If the next stage or job resumes from it, that is a wrong answer. If it does not, the lost host has taken the one process that could have put it back |
| Close the filter's input in `finish` | Later lines would pass the filter by, which ruins `solver \| gzip` |
| Refuse `finish` behind a filter | It breaks every `solver \| tee` |

**Test.** `output/filter_hides_the_result`, and `output/lost_host_takes_a_filters_result` for what remains.

**Cost.** Such a `finish` takes up to 0.25 s longer, and is refused if the disk has under 256 KiB left.
