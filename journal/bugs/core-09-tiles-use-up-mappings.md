# Tiles used up the process's mappings

**Found.** By a model-made test of the messaging core.

**Cause.** `MADV_HUGEPAGE` on part of a buffer split its mapping for good.

**Fix.** Landfall gives no such advice on the program's memory.

**Test.** `Tile.LeavesTheMappingOfItsFreshBufferInOnePiece`.

**Cost.** Where huge pages are given only on advice, a tile of 4 MiB or more in memory that was
never touched gets small ones. That was not timed with the fix.
