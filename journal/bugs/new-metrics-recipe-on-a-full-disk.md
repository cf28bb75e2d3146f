# The metrics recipe replaced a good file with a cut one

**Found.** By a model-made reading of docs/operating.md.

**Cause.** The recipe renamed its draft whether or not writing it had failed.

**Fix.** It closes the draft, and renames it only if that went well.

**Test.** Both versions of the recipe were run once with the draft on `/dev/full`, and only the new one
kept the good file. No test in CI runs it.

**Cost.** None.
