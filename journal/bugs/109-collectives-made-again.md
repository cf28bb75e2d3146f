# A `Collectives` that was made again took another operation's messages

**Found by** a model-made test of the collectives. The same mistake in reductions was found by reading.

**How it showed.** A receiver's multicast of tag 1 succeeded with the tile of tag 2. With a scheduler that
reorders jobs, two allreduces swapped their sums.

**Cause.** Each object counted its private tags from 0, while its predecessor's operations were pending.

**Fix.** A multicast's tags come from one counter for the whole node. A reduction's tags must be the same on
all members, so it waits until any earlier one with the same tags has ended on this rank. That is enough,
since a rank ends only when all its messages have matched. Each group starts its numbers at a checksum of
its members, so different groups do not wait for each other. [collectives-and-schedulers.md](../collectives-and-schedulers.md)
has the options that lost.

**Tests.** `CollectivesMadeAgain.GiveEachMulticastItsOwnTile` and
`JobsOutOfOrder.KeepApartTheReductionsOfCollectivesThatAreMadeAgain` fail without the fix.
`CollectivesMadeAgain.ForAnotherGroupDoNotWaitForTheFirst` guards what worked before.

**Cost.** Reductions of successive objects on one channel no longer overlap. Members that disagree on who
the members are now wait for each other, where some of them used to get a sum over the wrong set.
