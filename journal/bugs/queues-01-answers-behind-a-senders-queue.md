# A sender lost a healthy receiver behind its own queue

**Found** by CI: `SlowLink.ThatWasFastAMomentAgoIsNotDead` failed once, with "no answer for 9.7 s". The test is right.

**Cause.** The link falls to 250 kbit/s, and a pushed head fills its queue for 4 to 5 s. Heartbeats and calls wait there, so only a steady flow vouches for
the peer. On a control connection, the sender's only flow was the receiver's own `ack` frames. But the receiver's TCP times out, its window falls to one
segment, and TCP's acknowledgement of that segment waits in the sender's queue. So the frames came in bursts up to 5.3 s apart, which are no flow, while
TCP was acknowledging the head every 0.3 s. Bulk connections already counted that.

**Fix.** TCP's acknowledgements count as a flow on a control connection too, from the peer's last bytes for twice the connection's queueing delay.
Without a queue nothing changes.

| Rule | Runs | False losses | Longest silence, where 7.7 s loses the peer |
|---|---|---|---|
| Before, 20 at once on five cores | 160 | 0 | Not traced |
| Before, 40 at once | 160 | 3 | 9.5 s |
| For the queueing delay less 0.5 s, 100 at once | 800 | 0 | 7.1 s |
| For the queueing delay, 80 at once | 480 | 0 | 5.4 s |
| For twice that, 80 at once. Chosen | 640 | 0 | 4.5 s |

One of the 800 runs failed in another way. A rank was ended by `SIGKILL` before the link was slowed, on a shared machine. The sender of that was not found.

**Tests.** `Queue.ThatHoldsUpTheReceiversAnswersLosesNobody` fails every time on the old code. The simulator gained a shared queue for it, and a TCP that
sends in bursts against one. `Queue.DoesNotHideAStoppedReceiver` guards the other side.

**Wrong guesses.** That a lower rate, or a window locked at two segments, would make real processes fail every time: at most 3 runs in 10 did. And that the
margin of 0.5 s would bring a stopped receiver's loss forward. What ends its flow is the call that it ignores, and that passes the queue twice.

**Cost.** One or two `getsockopt` in a tick, for a connection that has awaited an answer since the last one. A stopped receiver is lost later behind a long
queue. In the simulator it took 7.6 s before, and now takes at worst:

| Queue, s | Up to 1.25 | 1.5 | 2, the limit | 3.5 | 6 |
|---|---|---|---|---|---|
| Error after, s | 7.6 | 7.9 | 8.4 | 10.0 | 12.5 |

**Left.** At 120 kbit/s, packets of 9,000 bytes come 0.6 s apart, which is no steady flow. Behind a queue of over 2 s the peer is then still lost, in 10 runs of 10.

On real processes, a receiver that is stopped during a tile of 1 MiB on such a link can be lost late, before the fix and after. The likely cause is that its kernel
acknowledges chunks, while no call passes the queue in time. The queues' lengths were not measured in these runs, and this has no test.

| Link | Over 10 s before | Worst | Over 10 s after | Worst |
|---|---|---|---|---|
| 250 kbit/s, with a queue limited to 1.8 s | 0 of 20 | 7.3 s | 0 of 10 | 7.4 s |
| 250 kbit/s, with a queue of up to 4 MB | 2 of 40 | 37.0 s | 1 of 20 | 37.4 s |
| 1 Mbit/s, the same | 9 of 20 | 12.0 s | 6 of 10 | 12.6 s |
