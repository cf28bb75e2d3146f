# A late keeper gave no first view once most founders were restarted

**Found** by [a model-made test](../finds/pledges.md) of the keeper's fixes. In a job of two, a crash of rank 0 was enough.

**Cause.** It is the cost of [counting only founders that pledge](copies-01-founders-counted-twice.md). They pledged
only at their first view, so the keeper did not see a crash that happened right beside it.

**Fix, undone.** [The patch](../patches/late-keeper-summons.patch) kept a job without views from replacing ranks once its keeper
was restarted, in [three ways](../finds/silences.md). It also left threads behind a join that ran out of memory. In it, a job's first keeper summons the ranks, and prints its address once they have pledged. From then on it
is like one that came first.

**What cannot be fixed.** A crash before the keeper's start. Rank 0 may have retired rank 1 in a copy of the
folder, and committed there. This keeper, its folder and every living process are then just as after a plain crash.
We first counted a founder that was restarted on its host, and that lost a commit, in
`restarts_on_early_copy_lose_commit.sh`. A note on the founder's host would fail if that came back with an old disk.

**Test.** `restart_under_late_keeper_gets_no_view.sh` and `restart_before_late_keeper_gets_no_view.sh` are expected to fail.

**Cost of the patch.** A late keeper that cannot hear all ranks prints its address 3 s later. The ranks of a job without
views now report to it, so its successor needs their pledges, as any keeper's does.
