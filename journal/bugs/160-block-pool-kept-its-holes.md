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
