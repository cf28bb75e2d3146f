# The keeper asks for every verdict before it blames a running rank

**The problem.** After a cut, the keeper retires the ranks with the most gaps. A pause before the cut brings the verdicts
on a rank forward, and one after it puts that rank's own verdicts off. A count of some of the verdicts can blame the
larger side. [Two fixes](bugs/blames-01-pauses-turn-the-blame.md) estimated the pauses from late reports, and both leaked.
All trials below are model-made.

| Rule | Larger side blamed, in a model | Retirement after a cut, with verdicts at 7 s |
|---|---|---|
| Estimate the pauses (0.5) | 110 of 80,000; at 500 ranks, 13 of 100 | 8.4 s |
| Each rank echoes a dispute once it has run for one detection time (a prototype) | 0 of 80,000; 0 of 100 | 14.4 s |
| **Each rank answers once it has lost each peer, or has a newer proof of it** | 0 of 4,000; 0 of 3 | 8.5 to 9 s |

The first two rows share one model, and the last is `tests/membership/arbiter_test.cpp`, which grew from it.

With 500 real processes, the script with a pause between two reports retired only the cut-off rank, after 9.6 s (one run).

**Why proofs and not a timer.** The prototype would have broken the tests' 12 s from a partition to the next view. The
heartbeats already date a proof of every rank, so a rank can know within a few ticks that a peer has run since the
question. Only the peers that are really cut off take the detection time, and that has nearly passed when the first
verdict opens the round. It also needs no allowance for ranks with different timeouts. The mark is taken on the health
thread's clock, since a wall time would move back by the length of any pause.

**Why more than one round.** With a single round, its answers go stale. If the cut heals while two ranks of the larger
side are paused, theirs are the only gaps left, and they would go. So any change of a report brings another round. The
limit of five is for links that come and go, which would otherwise hold off the view for good. In the last round only gaps
that are older than it can retire a rank.

**Silent ranks.** The old rule spared one until its silence *or the report* was 8.7 s old, so a pause late in a dispute
retired it. Now only the silence counts, on a clock without the keeper's own pauses.

**What failed,** both in the simulator:

- Silence alone was not enough. In 2 of 2,000 schedules a rank paused, then the keeper did, and then the rank again. No
  report got through for 8.7 s, and the cut-off side's word retired it. Restarting the silence at a keeper's pause would
  let recurring pauses hold off the view. So half of the job, or all that the keeper hears, must have lost the rank.
- A replacement that has never reported is not waited for, since its `join` may need the outcome. At first its gaps still
  counted, so the one survivor of two dead replacements got the blame (seed 2062 of `--views`).

**Cost.** Choosing the ranks was cubic, and is now one pass over the gaps, and one over the ranks for each that goes. With
a quarter of 2,048 ranks cut off, the test of it takes 0.12 s. A review measured 14.5 s for a whole decision before. The
keeper still holds each gap by itself, which 16,384 ranks will not allow. Each round costs every rank one more notice and
two more reports.
