# A refused call lifted the rule of anchors

**Found** by a model-made test of standby keepers.

**Cause.** A refusal and an attempt to retire or replace a process together counted as its death. A
firewall refuses too. And an anchor that has truly died may have made another keeper sure first.

**Fix.** Only an end on this keeper's own lifeline counts, or a close, or the operator's word.

**Test.** `retire_splits_*.sh`, `Keepers.TakeNoRefusalForAnAnchorsEnd`, and the model's
`REFUSAL_IS_DEATH` and `ANY_END_COUNTS`.

**Cost.** If all anchors die unseen, the rest need `retire --dead`.
