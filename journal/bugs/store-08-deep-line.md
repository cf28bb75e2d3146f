# A long line of gets stalled records and errors

**Found.** By a model-made test of the store and collectives.

**Cause.** One step walked the whole line, and tried again every get that shared a newly pinned
block.

**Fix.** The line has an index by need, and a new pin lowers each sharer's need by its size. A step
ends after about 1,000 such visits, and none is taken while a sweep is failing gets. One admission
still visits every waiting get that names one of its blocks.

**Test.** `DeepStore.NoStepGoesThroughTheWholeLine`.

**Wrong guesses.** Bounding a step by the parts that it admits left round trips at 5 to 6 ms. A
profile showed that the visits to sharers were the cost.

**Cost.** If none of the first 64 gets fits, the next is chosen by need and not by priority.
