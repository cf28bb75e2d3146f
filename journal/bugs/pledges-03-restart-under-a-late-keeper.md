# A late keeper gives no first view once most founders were restarted (open)

**Found** by [a model-made test](../finds/pledges.md) of the keeper's fixes. In a job of two, a crash of rank 0 is enough.

**Cause.** It is the cost of [counting only founders that pledge](copies-01-founders-counted-twice.md).

**Fix.** We first counted a founder that was restarted on its host, and that lost a commit, in
`restarts_on_early_copy_lose_commit.sh`. A keeper that starts on the copy before those restarts sees the same as here.

**Test.** `restart_under_late_keeper_gets_no_view.sh`, which is expected to fail.

**Cost.** The operator must say that the founder is dead, or start the keeper first. No commit exists yet.
