# `status` named the wrong cause

**Found.** By model-made tests. Ranks 2 and 3 disagreed on a tag, and `status` blamed ranks 0 and 1 and
showed neither tag. And for a job of one rank with a longer hosts file, it said that no rank answers.

**Cause.** Circles came in rank order and followed each rank's oldest operation, which was a receive
posted early. For the job of one, a size of 1 is also the default, which stands for all slots.

**Fix.** A pair comes first in which a send waits for its receive while the receiver waits for the same
sender, and both operations are shown. A circle that waits for another is left out. If rank 0 turns out
to belong to a job of another size and the size given is 1, it is asked as a job of one.

**Test.** `Status.ShowsBothTagsOfAPairThatDisagrees`, `Diagnosis.ACircleThatWaitsForAnotherIsNotTheCause`,
`Diagnosis.FindsTagsThatDoNotMatchBehindReceivesPostedEarly` and
`StatusByHosts.FindsAJobOfOneRankInAFileWithMoreSlots` failed without the fix.

**Limit.** A rank reports its 64 oldest operations, so a pair is found only among those.

**Cost.** None.
