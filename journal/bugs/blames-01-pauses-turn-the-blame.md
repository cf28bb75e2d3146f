# Short pauses around a cut let the smaller side go on

**Found** by a model-made test of the keeper's verdicts ([finds 1 and 4](../finds/blames.md)). A
confirmed checkpoint in memory is lost. Release 0.4 has both forms.

**Cause.** A pause before a cut brings the other side's verdicts on the paused rank forward, and a
pause after it puts that rank's own verdicts off. The keeper counted gaps 1.5 s after the first
report, as soon as it heard every rank, and so counted only some of them.

**First attempt, undone** (5ead90af, [the patch](../patches/blame-waits-after-a-pause.patch)). The
keeper remembers each rank's last silence. If that ended at most 8.7 s before a report about the rank,
it blames no running rank until the report has stood for the silence's length and 1.5 s. Both scripts
held 20 of 20. But it brought [three regressions](../finds/pauses.md). The wait outlasted the time for
which a silent rank is spared, so a second pause lost a checkpoint. Each pause also began the wait
again, so recurring pauses retired the larger side, or held off the view for good.

**The fix** is a second attempt, on top of the first. The wait runs from a reporter's first loss, on a clock that its silence does not reset. A
silent rank is spared for longer, by the longest recent silence of any rank. Both scripts and those of
the three regressions held 4 of 4 each. Under recurring pauses the view took 17 s, against 11 s with
neither patch. It is the best rule so far. But it adds a clock and a delay, it can put off a dead
rank's retirement by up to `peer_timeout`, and a model still breaks it, in a few cases that the
old code gets right. It was first set aside for that. It is shipped because one pause is the likeliest
case, and the old rule loses data there where this one only costs time.

**The model** drove the real `Arbiter` in steps of 0.1 s, with 3 or 5 ranks and the smaller side cut
off. Each pause hit a random rank or the keeper, lasted 0.5 to 4.9 s, and began between 6 s before the
cut and 18 s after it. A rank reported a peer after 7 s of its own running without word of it. The
table counts the schedules, of 20,000, in which the first retirement took a rank of the larger side.
In brackets are those that the old code gets right.

| Pauses | Old code | First attempt | The fix | Each pair counted once |
|---|---|---|---|---|
| 1 | 680 | 0 | 0 | 534 (0) |
| 2 | 1,453 | 10 (8) | 1 (0) | 1,157 (0) |
| 3 | 2,239 | 164 (135) | 13 (1) | 1,808 (0) |
| 4 | 3,040 | 536 (447) | 14 (4) | 2,491 (0) |
| 5 | 3,615 | 1,020 (836) | 27 (10) | 3,029 (1) |

**The fix's own bug.** It first spared every silent rank for longer, so a lost host cost up to 14.7 s after
any pause. [A model-made test](../finds/delays.md) and `SchedulesOfViews` both showed that. I had merged it
without running that test. Now only the report gets the longer time, and a silence has 8.7 s as before.
The table's column is from before that. The model now counts 0, 2, 16, 25 and 61. The three seeds of
`landfall chaos views` that failed now pass, as do 6,000 simulated schedules, and six scripts 30 times each.

**Not taken.** Counting each pair once, whichever end reports it, cannot mend a pause before the cut,
where the keeper knows of one pair only. Waiting while the counts tie misses two hosts against three.
Waiting while only one end reports a gap would add 5 s to a cut in one direction with no pause at all.
Only the first of these was built, and only for the model.

**Test.** `blames/pause_before_a_cut_turns_the_blame`, `blames/two_pauses_turn_the_blame` and
`Blame.FallsOnTheSmallerSideWheneverTheLargerPauses` fail on the old code. Three scripts of `pauses`
guard against the first attempt's regressions.

**Open.** The heavy `pauses/pause_between_reports_turns_the_blame` shows the first form with 500 ranks.
The keeper cannot see that pause, since it makes no report late. The model's remaining failures have no
script on real processes.
