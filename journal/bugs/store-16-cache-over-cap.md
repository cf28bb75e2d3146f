# A cache of 256 MiB took 408

**Found.** By a model-made test of the store and collectives.

**Cause.** A block was charged its size, and took whole pages.

**Fix.** Padding beyond a sixteenth of the cap evicts unpinned blocks. The padding of pinned blocks
can still pass the cap.

**Test.** `DeepStore.ACacheCountsThePagesThatItsBlocksTake`. The script's cache takes 290 MiB.

**Wrong guesses.** Charging whole pages for admission too failed `StoreSchedules`: a cap of exactly
two blocks refused a get of both.

**Cost.** Fewer such blocks stay cached.
