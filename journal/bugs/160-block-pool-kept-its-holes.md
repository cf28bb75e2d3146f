# `replay` took up to 26 times `--memory`

**Found.** By model-made tests with blocks whose sizes change: growing tiles took 800 MiB for a need of
282, and phases of small blocks 826 MiB for a need of 24.

**Cause.** `BlockPool` kept every page that it had touched, though a hole that is too small serves no
later block. And a freed small block stayed in its size class for good.

**Fix.** Before the pool touches new pages, it merges the spare small blocks into holes. It counts use by
huge page, and gives free pages back once it holds an eighth more than it ever had in use. The two cases
now take 344 and 50 MiB.

**Rejected.** A slab for each size, returned when empty: one block in sixteen that lives on keeps them
all. Best fit for small blocks too: its index takes more than a small block does.

**Test.** `BlockPool.TilesThatGrowLeaveNoResidentHolesBehind` and
`BlockPool.SmallBlocksOfOneSizeMakeRoomForThoseOfAnother` failed without the fix.

**Cost.** A fragmented pool faults pages in again. In three alternating runs each of a seismic and a
random graph on four ranks, peak memory was the same, and page faults were 748 to 931 before and 905 to
990 after (seismic), and 1,480 to 1,512 and 1,467 to 1,528 (random). The host was too busy to time them.

## Two regressions of that fix

**Found.** By a model-made test of the pool. With half of 400,000 small blocks free, one `allocate` held
the lock for 0.4 s. And tiles of 64, 128 and 256 MiB, one at a time, faulted 288 MiB in each round.

**Cause.** Spares piled up without limit, and one call merged them all. The best fit was taken even if
its pages had gone back to the kernel, which then pushed out those of a resident hole.

**Fix.** The pool keeps at most 1,024 spares, and the free that would exceed that merges them. That
`allocate` now took 1.8 ms on a busy host. Of the 16 best fits, the first resident one is taken, and ten
rounds of the tiles took 15 faults in all. A resident hole behind 16 better fits is still passed over.

**Rejected.** Merging only a few spares in each `allocate`: a tile that follows many small blocks would
take new memory beside them, and the bound would be lost.

**Test.** `BlockPool.AnAllocationDoesNotVisitEveryFreeBlock` and
`BlockPool.ResidentMemoryIsReusedBeforeABetterFitThatWasGivenBack` failed without the fix.
`BlockPoolOutOfMemory.SmallBlocksFreedWithoutMemoryToListThemAreNotLost` covers a merge that runs out of memory.

**Cost.** Freeing pays for the merging, and a hole between live small blocks takes about 128 bytes to
list. In three alternating runs on a busy host, taking 100,000 blocks of 1 KiB and freeing them in random
order took 0.25 to 0.47 µs of CPU a block before, and 1.4 to 2.6 after. With 500 blocks it took 19 to 28 ns
and 21 to 32.
