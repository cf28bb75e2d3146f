# A save that ended during an exit was lost, or hung the exit

**Found** by a model-made test of the core.

**Cause.** Its images were left to a second handover, which began after the node had stopped.

**Fix.** The save itself hands them over before it counts.

**Test.** `save_during_exits_is_lost.sh`, `exit_during_a_*_hangs.sh`, `ARandomHistory`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
