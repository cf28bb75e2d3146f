# A folder that 0.4 left after two kills was refused

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** Only one unsealed number was allowed above the newest seal.

**Fix.** Any unbroken series is. 0.4's `finish` removed the seal and then the parts, so an entry with
no seal that also lacks a part gives `fresh`, as it did there.

A kill between the seal and the first part leaves the very files of a backup that has lost its seal.
No rule can give `fresh` for one and keep the other. Nor can they be restored, since only the seal has
the subject. So that folder is refused, and the error says what to remove.

**Test.** `WhatTheLastReleaseWroteOpensWhole`.

**Cost.** A copy of 0.4's checkpoint that lacks both its seal and a part counts as none.
