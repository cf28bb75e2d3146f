# A paused owner was flooded, and a trickle of slow blocks held up other gets

**Found.** By a model-made test of the store's line: see ../finds/endings.md. The owner grew by 619
MiB, and an ordinary get took 15 s.

**Cause.** The asker guessed that blocks were paging in if none of its fetches ended for 0.5 s. That
also holds for a pause, and does not hold for a trickle. Below that, the page checker set nothing
aside while each fault ended within two ticks.

**Fix.** The timer is gone. The owner looks, on its side thread, and says `Paging` for up to 8,192
fetches, which then give up their places. The page checker also sets buffers aside while sleeping
faults take more than half of the time.

**Test.** tests/faults/endings/{paused_owner_memory_unbounded,trickling_blocks_hold_other_gets}.sh.
The owner grew by 30 MiB, and the get took under 0.1 s.

**Cost.** Two readings of the clock for each chunk, and one `mincore` for a fetch that is under way
at the owner's look, twice a second. Blocks in a file that the owner may not write to look resident,
and so keep their places.
