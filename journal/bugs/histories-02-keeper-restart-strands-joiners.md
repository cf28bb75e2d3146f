# A restart of the keeper stranded replacements in `join`

**Found** by a model-made test of histories.

**Cause.** Each began afresh with a new life. The log still named its old one, whose pledge the new
keeper awaited.

**Fix.** A replacement tells the new keeper which lives it has given up. They never pledged, so
nothing is lost with them.

**Test.** `keeper_restart_strands_joiners.sh`.

**Cost.** One call.
