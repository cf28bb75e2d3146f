# Under `run --hosts`, a dead rank is not noticed while its output is unread (open)

**Found by.** A model-made test of the launcher, on real processes, with a stand-in for ssh.

**How it shows.** The launcher's output goes to a reader that has paused. A rank fills the pipes, and is killed. It is restarted
only when the reader goes on. No output is lost and no answer is wrong, and a local job is not affected.

**Cause.** The launcher learns of a remote rank's end only from the exit of ssh, which comes after all of the rank's output. With the
stand-in it is the keeper's own "Killed" that waits.

**Not taken.** Silencing the keeper mends only the stand-in, since ssh also writes out what it holds before it exits. Ending ssh drops
that output. A fix must move the backlog of a rank that the job has lost into the launcher's memory, beside a relay that is blocked in a write.
That was not built: it puts every job's output at risk, for a delay that ends when the reader goes on.

**Test.** `RunOnHosts.RestartsARankWhoseOutputNobodyReads`, among the known issues.
