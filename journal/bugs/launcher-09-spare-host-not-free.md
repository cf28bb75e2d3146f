# A spare host got ranks at the start

**Found.** By a model-made test of the operator's tools. The file listed its hosts as a b c a b c.

**Cause.** Only the last run of adjacent lines was set aside.

**Fix.** All of a spare's lines are. The ranks number the lines themselves, so they then get a list
without those.

**Test.** `RunOnHosts.ASpareHostIsKeptFreeWithAllItsLines` and
`RanksFindEachOtherAlthoughASpareHostsLinesLayBetweenThem`.

**Cost.** Such a job has fewer ranks by default.
