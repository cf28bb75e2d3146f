# In a job of three, one drain made all saves wait for a hung folder

**Found** by a model-made test of saved data.

**How it showed.** With both levels and a hung file server, the drain of one rank of three failed, and the job then stood still.

**Cause.** "Half of the ranks" was rounded down. And a save that waited for the folder never heard that the plan had been withdrawn.

**Fix.** Half is half, counted over the whole plan, since a notice names half at most. A waiting save has the members agree four times
a second on whether the job may still end, and returns once it may not.

**Cost.** Those reductions, while a save waits for the folder.

**Test.** `Drain.OfAThirdNeedsNoFolder` and `DrainWithBothLevels.StopsWaitingForAHungFolderOnceItIsWithdrawn`.
