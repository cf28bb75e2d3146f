# A folder that 0.4 left after two kills was refused

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** Only one unsealed number was allowed above the newest seal.

**Fix.** Any unbroken series is. 0.4's `finish` removed the seal and then the parts, so a kill there
leaves the very files of an incomplete backup.
No rule can give `fresh` for one and keep the other. Nor can they be restored, since only the seal has
the subject. So that folder is refused, and the error says what to remove.

**Test.** `WhatTheLastReleaseWroteOpensWhole`.

**Wrong guesses.** That an entry which lacks both its seal and a part may give `fresh`, as it did in
0.4. An incomplete copy looks the same, and a false `fresh` is worse than a manual step.

**Cost.** That step, after 0.4 was killed in `finish`.
