# Each recovery left more old copies in memory

**Found** by a model-made test of limits.

**How it showed.** On 32 hosts with four parts a rank, the largest rank held 3.0 times its state at first, and 8.2 times after six
losses with no save in between. The manual says 3.

**Cause.** A restore sent each part to its new owner, and the old holders kept theirs.

**Fix.** The owner is one of a part's two keepers. The other is an old holder, as long as that keeps no more parts than a save would
give it. All drop the rest once every keeper has its copy. A process that leaves, or `landfall retire`, may count on a surplus copy at
that very moment, so an answer to either marks the copy as promised, under the same lock. The same test then gave 3.0, 2.8, 2.8, 2.8,
3.0, 3.0 and 3.0.

**Not taken.** Always using the owner's usual partner, which would send most parts twice. Changing `deal_parts`, which is public.

**Cost.** A restore sends a second copy of some parts that already had two. That was not timed. Its census has 4 bytes more for each
part.

**Test.** `Recoveries.LeaveTwoCopiesOfEachPart`, `Placement.ARestoreGivesNoMemberMoreSecondCopiesThanASaveWould` and
`Copies.OneThatALeaverCountsOnIsNoSurplus`.
