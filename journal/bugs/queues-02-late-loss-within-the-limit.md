# A stopped peer was lost late behind a queue within the limit

**Found** by a model-made test of the fix for [queues-01](queues-01-answers-behind-a-senders-queue.md), 59455c28. It is find 1 of
[backlogs](../finds/backlogs.md). Behind queues of 1.4 to 1.9 s, sends to a stopped rank failed after up to 12.1 s.

**Cause.** A stopped process's kernel acknowledges too. That counted as a flow for twice the queueing delay, and the detector then added its grace for the same
queue. The simulated test had hidden this by sweeping only to 1.5 s.

**Fix.** TCP's acknowledgements count only while its average queueing delay is over 2.2 s. An average never exceeds its samples, so no path within the limit of
2 s gets there. The average lags, and needs about 4.5 s in `SlowLink.ThatWasFastAMomentAgoIsNotDead`. So each acknowledgement is then a proof, with no wait for
1.5 s of steady flow. That wait shows that a path works both ways, which an acknowledgement does by itself.

The engine also no longer asks for TCP's figures while a posting thread is in the lane, where it may hold the socket's lock. That was found by reading, and has
no test.

| Rule, with 40 or 80 runs at once on five cores | Runs | False losses | Longest silence, where 7.7 s loses the peer |
|---|---|---|---|
| Over 2 s, as a steady flow | 160 | 0 | 5.2 s |
| Over 2.2 s, as a steady flow | 1,120 | 0 | 6.7 s |
| Over 2.2 s, each acknowledgement. Chosen | 1,120 | 0 | 5.6 s |

**Wrong guess.** That the limit itself would do as the threshold. Heartbeats take a simulated queue of 2 s just past it, and the error then took 8.1 s, where
the simulator allows 8.

**Tests.** `Queue.DoesNotHideAStoppedReceiver` sweeps to 2 s. On real processes, `backlogs/queue_hides_a_stopped_receiver` now sees its errors within 7.9 s, and
`backlogs/queue_before_a_relay_hides_a_stop` within 8.1 s. The code from before 59455c28 took 7.6 and 8.4 s in one run of each.

**Cost.** The longest silence in the slow link's test rose from 4.5 to 5.6 s. Behind a queue of over 2.2 s, a stopped peer's error can still take over 10 s.

**Left.** A stopped peer that was itself sending through a queue is lost late, as it was in 0.4. `backlogs/stopped_sender_seems_to_run` shows it.
