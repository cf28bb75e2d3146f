# A test of the copies' memory measured the program's allocator too

**Found** once on crowded cores. With ten copies of `checkpoints/saves_keep_a_third_copy` on four cores, 6 runs of 40 failed
with 383 MiB, and 11 passed with an impossible 127.

**Cause.** The script subtracts the memory of a job with a folder from that of one without. Each came out at one of two sizes,
128 MiB apart, and stayed there: 10 or 138, and 265 or 393. That is the program's own state, which it frees after each step.
glibc raises its threshold for `mmap` at the first such free, and whether the heap then shrinks depends on what lies at its top.
So the script could also have passed with a third copy.

**Fix.** The script fixes the threshold at the size of a block. The limit is the same, and 40 runs of 40 gave 255 to 257 MiB.

**Wrong guess.** That the last checkpoint was freed late. The sizes were the same 2 s later.
