# An idle keeper at the first address shut replacements out

**Found** by a model-made test of standby keepers.

**Cause.** Callers took the first keeper that answered.

**Fix.** Answers say how many ranks follow the keeper, and callers move to the one with the most. A
replacement reports first to the keeper that let it in.

**Test.** `standby_shuts_out_replacement.sh`.

**Cost.** Up to 0.4 s in `join`, if a listed address is silent and no rank follows the keeper yet.
