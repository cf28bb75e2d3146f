# An heir that was asked late got little time

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** All shared one deadline.

**Fix.** For a last copy, each gets the whole time.

**Test.** `late_heir_gets_no_time.sh`.

**Cost.** With a last copy, `close` can take longer than 6.8 s. No rule can both outwait a pause
that begins late and keep that limit.

Nor can any rule keep both promises on a slow link. A process may exit as soon as `close` returns, and a job that
saves in memory has no disk that others can read. So a last copy of B bytes survives only if it has crossed the link
by then, which takes B over the link's rate. That has no bound. `last_copy_makes_close_late.sh` shows it with 20 MB at
10 Mbit/s, and is expected to fail for its time alone: the checkpoint must survive.
