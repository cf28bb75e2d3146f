# Jobs with two keepers stalled after all was healed

**Found** by two random runs of a model-made test of standby keepers.

**Cause.** Those runs were not traced, so these three causes are from reading. A replacement
reported to the first address, and not to its keeper. Ranks that had last found a sure keeper at
different addresses each stayed at their own. And a keeper with an unsettled entry refused for good
the ranks that came back from its successor.

**Fix.** A replacement begins at its keeper. Ranks give up their preference after three vain looks.
A keeper that hears only ranks with another log starts afresh.

**Test.** `two_keepers_at_random.sh`, `Keepers.AreObsoleteOnlyOnceAllTheirCallersHaveAnotherLog`.
The second cause has no test of its own.

**Runs.** 70 of 72 seeds went on, and none split or lost a commit. Seed 21 killed every rank. In seed
68, with 40 s of faults, a rank died while the job moved between two keepers that were cut off in
turn. By its faults that is the second row of the table in docs/keeper.md, which needs `--dead`. So are
seeds 911 and 920 of a later model-made test, in which ranks died while their keeper was silent.

**Cost.** None.
