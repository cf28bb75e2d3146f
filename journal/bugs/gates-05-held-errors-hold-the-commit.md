# A final commit waited for ever behind held-back errors

**Found** by a model-made test of the launcher's fixes. `--remote-start` buffered the standard error, and each rank printed a
line a second.

**Cause.** The fix of gates-01 allowed only for a held standard output.

**Fix.** The rule holds for either stream.

**Test.** gates/ticking_rank_holds_final_commit.sh.

**Cost.** None.
