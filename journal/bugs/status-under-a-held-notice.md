# While an agent held a notice back, the status could be wrong both ways

**Found** by a model-made test of [the fix for obliged signals](obliged-signal-gives-0.md).

**How it showed.** After `killall landfall solver` on one host, all ranks saved and exited with 0 in mid-work, and the job gave 0. And a
job without a final commit that did all its work gave 143, if the host with the notice had the last rank to end.

**Cause.** A signal by name reaches the rank and not the witness. And the pool counts the hosts with a notice against the ranks that
still run, so the last one seemed to be most of the job.

**Fix.** A rank that ends under a notice counts as signalled, unless Landfall's own handler was still in place at its exit. A pool that
closes counts only if no member had finished by then.

**Test.** `launcher/one_hosts_sigterm_by_name_gives_0` and `launcher/notice_fails_a_finished_job`.

**Cost.** A program that handles SIGTERM itself, and ends under a notice with no final commit, gives 143 even if its work is done.

**A regression of this fix,** found by the next model-made test: a script's last program that never asks for notices has no handler of
Landfall's, so its finished job gave 143. A program that has never touched SIGTERM now counts as unsignalled too, since it would have
died. `launcher/notice_fails_a_finished_script` shows it.
One that blocks the signal may take it by `sigwait`, and does count: `launcher/sigterm_taken_by_sigwait_gives_0`.
