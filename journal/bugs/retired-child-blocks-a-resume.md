# A job on one host did not resume if a stopped rank had just been retired

**Found** by the heavy script `keeper/stopped_rank_blocks_a_resume_with_both_levels`, which failed in 6 runs of 6, one of them on the code from before that day's changes.

**How it showed.** One rank stayed stopped, and the others exited. Their handover waited for it, so the keeper retired it first. Each restart then found no job to join.

**Cause.** A resume needs every member to have been seen to end, and the log calls a retirement for silence unwitnessed. But the launcher had killed that process itself.

**Fix.** On one host, such a retirement no longer forbids a resume.

**What remains.** Under agents it still does, since the supervisor does not keep whether the kill has reached that host. No data is lost.

**Test.** That script, unchanged, which then held in 10 runs of 10.

**Cost.** None.
