# A folder that 0.4 left after two kills was refused

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** Only one unsealed number was allowed above the newest seal.

**Fix.** Any unbroken series is. What 0.4 left when it was killed in `finish` cannot be told from a
lost seal, so that error says what to remove.

**Test.** `WhatTheLastReleaseWroteOpensWhole`.

**Cost.** None.
