# Views

## The problem

A program that wanted to outlive a host wrote its own membership: 79 lines in a model-made trial, whose first version hung, since
ranks readmit one by one and nothing said when all had. The launcher spent its restarts on the dead host and then ended the healthy
ranks. An earlier recovery call (in patches/unshipped-features.patch) agreed among all ranks, so it could not shrink.

## What was built

[Views](../docs/design/views.md), as entries in the log. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a view begin? | When every holder has asked and is in session with the rest | Deciding first, with readmission and a barrier afterwards. A loss notice that is still on its way then ends the new view, and a commit could come from a rank that still works in the old one |
| Who readmits? | The library, but only once the program has asked | At once. That would end the sticky failure of the program's other channels |
| How does the keeper tell busy from dead? | A thread reports, whatever the program does | Calling the accused. The keeper may be unable to call ranks |
| Who goes first? | Processes that the keeper does not hear, then the one with the most gaps | The most gaps alone. When 36 of 48 hosts vanish, each survivor has 36 and each dead one 12 |
| How do ranks wait? | They call again, 2,000 times a second in all | A held connection for each rank. The bootstrap calls have one answer each, at once |
| What may a restarted keeper do? | Nothing, until every holder has vouched for its log | Waiting for a majority. The model splits the job after 157,692 states |
| Do ranks refill an empty keeper? | No | A replacement could read the half-filled log, and a later stage could take index 0 |
| How does an abort travel? | The caller and the keeper each call every rank | In the heartbeats. Each rank would have to live until it had passed the news on |
| What does a spare do when it is not needed? | Exits with 0 | Throwing from `join`, which came first. An unchanged program then failed the Slurm job |

## Wrong guesses

- Only ranks that had asked reported their losses, since only they could try a readmission. In 15 of 10,000 simulated schedules the first
  to ask was retired for a partition, although it was on the larger side. Busy ranks now report those whose heartbeats have stopped, and
  none of the 10,000 fails.
- The keeper wrote its address into the job folder as it started, so a folder that no rank had used was no longer empty.
- A rank that had lost only the keeper was never retired, and the others waited with no error. A model-made trial found that.
- The same trial found that a later stage looked for a moved rank 0 on its old host.
- A keeper that shared a core with its caller kept accepting calls, and never got to their reports. Founding a job failed in 3 of 2,435 tests.

## Figures

`landfall chaos views --seconds 120`, seeds 1 to 3 at once on 4 cores, with 5, 16 and 5 ranks: 58 views, 727 commits, no violation. Work
resumed at most 0.07 s after a crash that the parent reported, and 9.2 s after a lost host. That is 7.7 s for the verdict and 1.5 s for the keeper.

With 64 ranks, seed 4 and 90 s: 17 views, no violation, 0.12 s and 9.0 s.

`landfall run -n 512 --min-ranks 500 survivor` on 4 cores, once: the log had the next view 1.2 s after a SIGKILL and 10.2 s after a SIGSTOP, and
the sum was that of one rank.

The simulator catches seven planted bugs, six of them within 24 seeds and one at seed 528. An eighth, by which a loss does not end the view,
passes 6,000 seeds, since the keeper then ends it. `Views.EndOnALossWhileTheKeeperIsDown` is for that one.

## Left open

A host that takes calls but drops large packets is readmitted every time, so views follow each other for ever. Retiring one end of a
pair that keeps failing needs a memory of suspicion across views: with one gap the choice is a tie, and the bad host would outlive one partner after another.
