# A leftover that filled the disk to the last block was never removed

**Found** by a model-made attempt to break the new rules for folders, as another form of
[saves 11](saves-11-killed-save-fills-the-disk.md).

**Cause.** A save makes its draft before it removes the others, and on ext4 a folder needs a block.

**Fix.** If the draft cannot be made, the leftovers go first.

**Test.** `ALeftoverThatLeavesNoRoomForADraftIsRemoved`.

**Cost.** None for a healthy job.

The find's script then still failed in 9 runs of 10, after some saves had succeeded. Nothing had
leaked: the folder held one checkpoint, and the 7,816 KiB that were free are exactly the size of the
next. So the script now adds 256 KiB to the leftover, and still fills the disk.
