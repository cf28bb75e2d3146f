# A relative folder failed below a folder that the user may not search

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** The fix of saves 8 made a path through that folder.

**Fix.** In that case the path goes through a descriptor of the working folder.

**Test.** The find's script in `tests/faults/folders`.

**Cost.** One descriptor, in that case.
