# An heir that was asked late got little time

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** All shared one deadline.

**Fix.** For a last copy, each gets the whole time.

**Test.** `late_heir_gets_no_time.sh`.

**Cost.** With a last copy, `close` can take longer than 6.8 s. No rule can both outwait a pause
that begins late and keep that limit.
