# A keeper that had been replaced could not inherit from its successor

**Found** by a model-made test of the keeper's new rules.

**Cause.** It ignored all legacies, so as not to use an old one twice.

**Fix.** A legacy carries its term.

**Test.** `Keepers.InheritFromTheirOwnSuccessor`, `.UseNoLegacyTwice`.

**Cost.** 8 bytes in each report.
