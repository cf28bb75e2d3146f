# A StarPU receive was confirmed, and the next task read the old data

**Found.** By a model-made test of the adapters. The handle's home was a disk.

**Cause.** The adapter acquired the handle on its home node, and then used its pointer in main
memory: a copy that this very acquire had marked invalid, or none at all.

**Fix.** It acquires and releases the handle in main memory, whatever its home. That covers sends, a
second NUMA node and a GPU, of which only the disk was run.

**Test.** `StarPu.DataWhoseHomeIsADiskTravels` never ended on the released adapter, whose send had
no buffer.

**Cost.** None for a handle whose home is main memory.
