# A save was confirmed although one rank's writes stayed private

**Found** by a model-made attempt to break the new rules for folders. The fix of
[saves 1](saves-01-unshared-folder.md) had caused it, and no release had it.

**Cause.** The check that every member sees the draft had replaced the leader's check of the parts.
A rank on an overlay passes the first, and its files reach nobody.

**Fix.** Both checks are made.

**Test.** `ASaveFailsIfTheLeaderDoesNotSeeAPart`.

**Wrong guesses.** That a host which sees a folder also writes to it.

**Cost.** The leader opens each part once.
