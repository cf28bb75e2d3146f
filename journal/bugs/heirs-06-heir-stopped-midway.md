# An heir that stopped after its greeting made `close` late

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** The leaver had yet to learn that this heir had every image.

**Fix.** The greeting lists the first 1,024 images.

**Test.** `heir_stopped_midway_makes_close_late.sh`.

**Cost.** Up to 40 KB in a greeting.
