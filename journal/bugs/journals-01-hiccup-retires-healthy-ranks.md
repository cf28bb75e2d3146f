# A hiccup retired healthy ranks, and lost their checkpoint

**Found.** By a model-made check of the core. Release 0.4 has it too.

**How it showed.** One rank had lost the others, in an earlier fault or because it was cut off itself. Two others were then
silent for 2.5 to 4.5 s. Both were retired, and the only copies of a part went with them.

**Cause.** The keeper took every report of a loss to stand for 7.7 s of silence, and so waited only 1.5 s more.

**Fix.** A process that has stopped reporting is spared until its silence is 1.2 times `peer_timeout` and 1.5 s long, or the
report is. The second bound keeps a process that comes and goes from holding up a view.

**Tests.** `journals/short_cut_after_a_loss_retires` and `journals/cut_off_rank_has_the_paused_retired` failed 6 of 6 and 6 of 8
runs, and now hold in 20 of 20 each. `Keepers.RetireNobodyForAHiccupButDoNotWaitForOneAfterAnother` has both bounds.
`Keepers.DoNotTakeAFewLostReportsForACut` required this bug, a retirement after under 5 s of silence. Its rank is now silent
for as long as a real loss takes, and its deadline is unchanged.

**Cost.** None after an ordinary loss, which takes longer anyway, or after a crash that the keeper sees. A crash that only
the ranks see is retired after up to 8.7 s, and not 1.5 s.
