# Takeovers, drains, shards and urgent channels on separate machines

## The questions

On one host, ranks in namespaces share a kernel, a clock and a disk, and a lost host is only a detached link.

1. Does the main job give its digest when the keeper's machine is really destroyed, another is drained and destroyed, and two are added? How long does each stall it?
2. Does an urgent channel shorten a record's tail when the two ends have separate kernels, and a hop takes a millisecond?
3. Do shards gain there? The machines have at most 8 cores, so shards are forced.

Twelve machines are the fewest for the first: 8 ranks, 2 spares and 2 to add. One has 8 cores, for the third question, and the others 4.
