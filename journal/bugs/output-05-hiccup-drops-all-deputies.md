# A hiccup left the output with one copy, and the copies with no status

**Found.** By a model-made review. The test confirmed it.

**Cause.** A deputy was forgotten after 2.5 s of silence, and without deputies nothing was waited
for.

**Fix.** A silent deputy stays one until its agent is given up.

**Test.** output/hiccup_of_all_deputies.sh.

**Cost.** A job on two hosts stops printing for up to 34 s when one is lost.
