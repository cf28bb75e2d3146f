# After a crash of the keeper's host, no new keeper started

**How it showed.** In an image of ext4 taken as a crash leaves it, `secret`, `token`, `size` and every `log-K` were there with no
bytes. A new keeper said that the log was damaged.

**Cause.** A draft was closed and linked with no flush. NFS flushes at `close`, and a local disk does not.

**Fix.** A job folder's files are flushed, which took 6 to 8 ms each on the test host. The exceptions are ranks' addresses, aborts,
and entries of up to a page, which would slow each commit. A crash leaves such an entry whole, empty or all zeros. A blank one counts
as missing, so the keeper gets it back from the ranks.

Removing the blank file and linking the new one was rejected. Of two writers, the slower would remove the faster one's entry, and
the log would fork. They first agree on one entry by linking `new-log-K`, and each then renames those bytes over the blank file.

**Test.** `folders/crash_empties_the_job_folder` and `LogInAFolder.GivesAnEntryThatACrashLeftBlankToOneOfManyWriters`.
