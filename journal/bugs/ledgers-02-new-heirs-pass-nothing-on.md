# A replacement handed nothing on, and one that rejoined a shrunken job got nothing

**Found** by a model-made test of the core, and by reading.

**Cause.** A leaver knew only the members of the last view that it had entered.

**Fix.** It asks whichever processes hold ranks now.

**Test.** `new_heirs_pass_nothing_on.sh`, `ARandomHistory`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
