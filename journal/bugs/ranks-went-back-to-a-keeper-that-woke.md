# Ranks went back to an old keeper that woke, and its successor retired them

**Found by** the simulator of whole jobs, in 1 of its first 4,000 schedules.

**How it showed.** The keeper was paused for 4 s, and a second one started. That took over. When the first woke, three
healthy ranks of seven got `no_keeper` and were retired 14 s later. The others' commits waited for that long.

**Cause.** Those three had reached the new keeper only through other ranks, so the address at which they had last found
a sure keeper was still the old one's. They pledged themselves to it again. After 6 s they asked every address, but only
for the keeper that knew of the most deaths. None knew of any, so they stayed.

**Fix.** In that search, a keeper that is sure and followed comes before any count of deaths. Replacements already chose
so.

**Test.** `TwoKeepers.LoseNoRankThatWentBackToTheOldOne` failed with 3 of 3 seeds without the fix.

**What is left.** The search begins after 6 s, so the ranks' pending requests may still fail once with `no_keeper`. It
makes only direct calls, so by reading, a rank whose link to the new keeper stays dead is still retired.
