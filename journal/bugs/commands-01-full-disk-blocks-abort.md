# On a full disk, a job could not be aborted

**Found.** By a model-made test of a campaign. `status`, `add` and `abort` all failed. A test of the
operator's tools found that root's `status` also left files which the job's user could not read.

**Cause.** Each command first rewrote the folder with the supervisor's answer, and then read that.

**Fix.** It uses the answer itself. The rewrite may fail, and is left out in another user's folder.

**Test.** launcher/commands_work_on_a_full_disk.sh and launcher/roots_status_locks_the_owner_out.sh.

**Cost.** None.
