# `finish` failed a finished job when the keeper was briefly down

**Found** by a model-made test of a solver in C: [the end of its finds](../finds/user.md).

**Cause.** It gave up after one `peer_timeout`, as a save does.

**Fix.** It tries six times.

**Test.** `FinishOutwaitsAKeeperThatIsBrieflyDown`.

**Cost.** With a keeper that stays down, the error comes six times later.
