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

**Runs.** 70 of 72 seeds went on, and none split or lost a commit. Seed 21 killed every rank. Three others
were traced later, with the keepers' pledges printed:

| Seed | What happened | Result |
|---|---|---|
| 68 | Rank 3 died while pledged to the second keeper, which saw that and could have become sure. The others stayed at the first address for good | A bug, which we had taken for the need of `--dead`. Ranks now move to the keeper that knows of the most ends. `standby_alone_saw_a_death.sh` shows it |
| 920 | Rank 4 died while pledged to the second keeper, which was then killed | Nothing left knows that those two did not go on, so it needs the operator |
| 911 | It went on in both runs | Not reproduced |

**Cost.** A rank whose keeper has been unsure for 6 s makes one call to each address every 2 s.
