# A slow page of one block stalled all relays

**Found.** By a model-made test of the store and collectives.

**Cause.** One thread took all checksums and ran the timers, and a multicast waited for its
checksums.

**Fix.** Memory that is not resident is summed on a second thread. The owner sends chunks that have
no checksum if nothing is under way, and a multicast that is whole waits for none. A page that is
evicted just after the look can still hold the first thread.

**Test.** `SlowBlock.HoldsUpTheRelaysOfNoOther`.

**Wrong guesses.** At first the owner did not wait for checksums at all. On crowded cores it then
sent a whole block itself, and `Relays.PassOnNoDamageFromTheirOwnMemory` failed in 1 run of 20. It
now waits until the block has stood still for half a second.

**Cost.** One `mincore` for each chunk of the program's memory that is summed, off the control
thread.
