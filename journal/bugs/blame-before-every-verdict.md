# The keeper retired running ranks before every verdict was in

**How it showed.** Pauses of a few seconds around a partition made the keeper retire ranks of the larger side, which can
lose a checkpoint in memory. A model showed it in 110 of 80,000 schedules with 3 or 5 ranks. With 500 ranks, one pause
between two reports was enough, in 13 of 100. A third form needed no pause: before the first view, one rank of the larger
side that had asked was blamed while the others had not asked yet.

**Cause.** The keeper took "no report yet" for "reachable", and corrected for pauses by estimating them.

**Fix.** [Rounds of verdicts](../rounds-of-verdicts.md), which also has what was tried and failed.

**Test.** `Blame.*`, `SchedulesOfBlame`, `Keepers.RetireNobodyWhoAnswersThemOnTheWordOfOneRank` and the heavy
`pauses/pause_between_reports_turns_the_blame`.
