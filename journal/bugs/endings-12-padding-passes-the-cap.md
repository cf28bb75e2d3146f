# Pinned blocks made a cache of 128 MiB take 205

**Found.** By a model-made test of the store: see ../finds/endings.md.

**Cause.** `BlockPool` gave whole pages to each block of over 8 KiB.

**Fix.** It does so only from 256 KiB, so padding is at most a 64th. The cache no longer counts it.

**Test.** tests/faults/endings/pinned_padding_passes_cap.sh, whose rank now grows by 143 MiB.
`DeepStore.TheBlocksOfACacheTakeNoMorePagesThanItsCapAllows` counts real pages. It replaces a test
that assumed 12 KiB for each block, and has the same bound.

**Cost.** Such blocks need no longer start on a page, which was never promised.
