# When a cut healed, the keeper retired the ranks that came back second

**How it showed.** In a model-made trial, the keeper and three ranks of seven were cut off for 25 s, and the cut healed host by
host within a second. The keeper retired three healthy ranks 0.4 s after the first host was back. That can take both copies
of a checkpoint in memory.

**Cause.** A keeper that has been cut off waits 4 s after each rank's return, but noticed a return only in a report. An answer
to one of its own calls counts towards a majority too. If that came first, the retirement that had been held back was entered
at once.

**Fix.** An answer is a return like a report.

**Test.** `Keepers.ThatWereCutOffWaitForTheRestWhenOneAnswerMakesAMajority`. `leads/healing_cut_retires_the_slower` failed in
one run of three, since the answer must beat the report.

**What missed it.** The simulator's keeper calls no running rank. Two runs on 64 hosts, whose cuts healed at once, passed.
