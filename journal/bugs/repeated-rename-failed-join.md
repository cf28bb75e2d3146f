# A rename that NFS repeated failed `join`

**How it showed.** With a mock of a server that fails over, a rank gave up with "No such file or directory". `landfall prepare`
had the same flaw.

**Cause.** NFS sends a request again if its answer is lost, and the second rename finds no draft.

**Fix.** On `ENOENT`, `os::rename_draft` succeeds if the target now is the draft's inode. It is not enough that the target exists,
since a cleaner may have taken the draft and left an older file. Comparing contents would read a whole part again.

**Test.** `folders/repeated_rename_fails_join`.
