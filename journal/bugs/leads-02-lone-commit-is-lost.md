# A confirmed commit was lost with one host

**Found** by a model-made test of suspected losses ([find 2](../finds/leads.md)).

**Cause.** A commit succeeded as soon as the caller's own copy had it.

**Fix.** It succeeds once every member that still holds a rank has it. Views wait for the same.

**Test.** `Keepers.ConfirmACommitOnlyOnceEveryOpenMemberHasIt`, `leads/lone_commit_is_lost`.

**Cost.** With `landfall keeper`, two more reports from each rank for each commit and view, and a
paused member delays a commit. None under `landfall run`.
