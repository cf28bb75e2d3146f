# Under `--link`, a crash during a swap of the job folder forked the log

**Found** while fixing [the same bug without `--link`](sites-13-crash-during-restore.md). It was a known issue with no test.

**Cause.** The keeper is then a process in the ranks' network, so the launcher did not share its memory. It took the
backup's end for the log's, and gave the keeper's newest index to a retirement.

**Fix.** Both leave each entry that they read in the launcher's own folder, and look there before they read or write one.

| Option | Outcome |
|---|---|
| A thread for the keeper | A process with threads cannot enter a user namespace |
| The launcher asks the keeper through a pipe | Not built: a stopped keeper would hold up the launcher |
| Shared files (chosen) | Neither waits for the other, and each sees the other's entries |

**Test.** sites/crash_during_restore_under_link.sh. Before the fix, no view came in 40 s, in 4 of 4 runs.

**Cost.** Under `--link`, a second small file in `TMPDIR` for each entry. While that folder is full, the copy lacks entries.
