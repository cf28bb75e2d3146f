# A copy ahead of a drain bound a reference to a missing store

**Symptom.** UBSan stopped `Drain.CopiesALastingStateBeforeTheProgramHasNotice`. The release build passed, since it never used the reference.

**Cause.** `CommonParts` took its group's store when it was made. A group that works aside has none, and never has a part to publish.

**Fix.** It keeps the group, and asks for the store only to publish or withdraw.
