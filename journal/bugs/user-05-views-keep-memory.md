# Each view kept 3.5 KB

**Found.** By a model-made test of a solver in C.

**Cause.** A weak pointer to each store that there had ever been kept its memory.

**Fix.** Making a store drops the expired ones.

**Test.** `StoreMemory.AChannelThatHasEndedLeavesLittleOfItsStore`. The script gives 472 bytes a
view.

**Cost.** None for a healthy message.
