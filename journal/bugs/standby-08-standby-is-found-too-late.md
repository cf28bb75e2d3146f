# Ranks took 6 s to find a standby keeper

**Found** by a model-made test of standby keepers.

**Cause.** A relay that hung up, having failed to reach the old keeper, counted as a step of a slow
handshake. That doubled the call's 3 s.

**Fix.** Only an open connection extends a call. The move then took 3.6 s.

**Test.** `standby_is_found_too_late.sh`.

**Cost.** None.
