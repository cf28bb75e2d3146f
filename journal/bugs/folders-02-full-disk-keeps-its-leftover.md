# A leftover that filled the disk to the last block was never removed

**Found** by a model-made attempt to break the new rules for folders, as another form of
[saves 11](saves-11-killed-save-fills-the-disk.md).

**Cause.** A save makes its draft before it removes the others, and on ext4 a folder needs a block.

**Fix.** If the draft cannot be made, the leftovers go first.

**Test.** `ALeftoverThatLeavesNoRoomForADraftIsRemoved`.

**Cost.** None for a healthy job.
