# No padded trial from a round trip of 40 ms, or with two ranks

**Found** by a model-made test of detours: find 3 and find 8 of [its finds](../finds/record.md).

**Cause.** Padded trials needed a third rank, and a plain trial of under 0.1 s.

**Fix.** The job's size no longer counts, nor does the time that the path's length explains. A peer that is
itself slower than 0.1 s in every search still gets no padded trial.

**Test.** `record/no_detour_for_large_packets_after_a_delay` and `no_second_card_for_two_ranks`.

**Wrong guesses.** Padding after every passed trial, or after the second slow one, added enough calls to lose
the slow rank of `Storm.OfDialsToASlowRankLosesNobody`, or to make that test half as long again.

**Cost.** None for a healthy job.

Padding also made errors late on a slow link (`paths/late_error_while_records_come_back`), so two ranks
pad only if they have a second card.
