# A hung mount hung a save with no word

**Found** by a model-made test of checkpoints: [saves 20](../finds/saves.md).

**Cause.** The checkpoints' own thread waited in the kernel.

**Fix.** The thread `lf-disk` touches the files. The other names the rank and the file after
`warn_after`, and leaves that thread behind when the view ends. The script now demands both names,
since a fresh folder's line also has the path.

**Test.** `WithAHungDisk.*`, and the find's script in `tests/faults/saves`.

**Cost.** One more thread, and one more for each view that ends while the mount hangs.
