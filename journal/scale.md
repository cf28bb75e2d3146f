# Scale: a busy rank is not a dead one

The figures that stand are in [the performance page of 0.1.0](performance-of-0.1.0.md#scale). This is how they
were reached, and what they say about a job twenty times the size.

## The problem

An all-to-all of 1,000 ranks on 32 cores, with 256 descriptors each, lost healthy ranks by the
hundred. A rank there gets a turn every 150 ms or worse and may hold 22 handshakes each way, so it
admits about 200 callers a second. Three things fed each other:

- Handshakes were evicted after 100 ms (inbound) or 400 ms (outbound), sooner than they could finish.
- Each failed dial raised a doubt.
- Each doubt made all 999 others probe the doubted rank, whose only fault was a queue.

## What was tried

Each row includes those above it. The host had other work throughout. The causes came from logging
each peer's dials, links and drops, and both ranks' queue lengths, at the moment of a loss.

| Change | Runs at 1,000 ranks that passed | What was left |
|---|---|---|
| Patience follows measured handshake times | 1 of 4 | One doubt sends 999 probes into a queue that drains in 5 s |
| Only a neighbour's doubt makes others probe. Another rank's is a complaint, for the accused alone | 0 of 2, with 8 and 26 losses | Callers sat for 6 s in a slow rank's listen queue, where the kernel says nothing |
| A rank whose queue has stood for 0.6 s empties it with a busy signal | 1 of 2 | A redial, its clock running, waited behind 700 first dials |
| Such dials go first, and may take the last sockets | 3 of 8 | A queued dial that was no longer needed kept the clock of a ping running, on a peer that had been served and had said goodbye |
| A queued dial is withdrawn when the peer calls | 4 of 5, with no false loss | One error came at 12.3 s |

The busy signal is keyed with the secret and the process's life, so a stranger on a dead rank's port
cannot keep it alive. A rank sends it only if it has admitted someone since the queue formed, so one
that is stuck for good still times out. `Storm.OfDialsToASlowRankLosesNobody` fails without these
changes.

Not built:

| Option | Why not |
|---|---|
| More handshakes at once | Sockets then bind instead. By counting turns it gains about twice, and the queue is still silent |
| Taking a completed TCP connect as a sign of life | A stopped process's kernel completes it too |
| Complaints that name the complainer | The accused would probe one rank and not all, but a partition would make news of every pair |

A wrong guess: that the losses in the fourth row were ranks starved of a core. One trace does look like
a 12 s pause, but a log of gaps between turns was empty in the next two failures, and both ends were
running. The late error in the last row was not traced. [error-deadline.md](error-deadline.md) has the
search for it, and what changed.

## Other findings

**Corrupt frames on loopback.** One 1,000-rank job logged 51, in both directions, all involving the
rank with the most connections. Giving up on a peer that had left reset the session's stream and kept
its number. If that peer dialled again to finish its farewell it was accepted, and each end took the
other's position for corruption. Now the session ends and the call is refused.
`Repair.OfAnAbandonedSessionIsRefusedAndNotTakenForCorruption` shows the same message without the fix.
The original job was too rare to repeat, so that it had this cause is an inference.

**TIME_WAIT.** An all-to-all left 8,000 to 260,000 ports in it. Resetting a connection whose peer has
already closed brought that down to between 800 and 6,000, and can lose nothing.

**Low goodput from 511 senders.** The 2.7 Gbit/s first seen was at a load average of 400. On a calmer
host it was 9.1. Across machines it was 2.1 and 2.3 Gbit/s in two runs, where plain TCP had 4.0, and
that gap was not explained.

**The incast on 512 machines gave no figure.** It was ended after 60 s, with no loss reported until
then. Repeated with the 511 senders on 64 machines, it took 48 s with the plain TCP baseline and 10 s
without, so the baseline probably used up the time.

**Efficiency on separate machines** fell to 86% and 81% of the 8-machine figure. A second run on 8
took 41.6 s against 40.3, and a second on 64 was cut short by our own time limit. Record waits and
the progress threads' CPU did not grow with the job, and workers were idle for 67%, 73% and 76% of
the time. Each step waits for its neighbours, so the slowest hub sets the pace, and there are 1, 8 and
64 hubs on machines of uneven speed. That would explain the fall, but was not tested. Another 7 s
pass outside the timed run at 512, in start-up, the report and closing.

The reference digests (`5f62f5080ec70538`, `b02d04e87b149ed6`, `af016f9ad7486d9d`) came from one
process with `--work-scale 0`, which does not enter the digest. The largest took 86 s on 6 workers.

## At 10,000 nodes

These are extrapolations, in the order in which things would give way.

| From about | What | Measured | At 10,000 | Remedy |
|---|---|---|---|---|
| 800 stopped at once | Errors within 10 s of a mass failure, for a rank that waits on all who failed | The last error at 7.4 s with 48 ranks beyond the cut. Up to half of the 756 sockets hold unanswered dials, for 50 ms each, and half of those are retries: 3,800 first probes a second | The smaller side starts on its last of 7,500 after 2 s, so the error comes at 9 s. Stopped peers hold a dial eight times as long, so 756 of them are the limit | A higher `ulimit -n`. Starting the clock before the dial gains only 0.4 s, which it now does: any more would break the promise that a pause of 5 s fails nothing |
| 3,400 | 16 MB for an idle rank | 7.5 MiB among 8, 8.7 among 512 and 9.8 among 1,000, with a receive posted from each | 31 MiB | Make a peer's state on first use |
| Any | One cut link between two quiet ranks | A rank checks one awaited peer a second | Up to 3 hours, if neither sends | Checks by datagram, which cost less than a dial |
| Any | `prepare` holds the whole graph | 31 s and 4.9 GB for 40 million tasks | 10 minutes and 96 GB for 780 million | Prepare once on a large host, and copy the parts |

What should hold:

- **Joining** goes from three levels of the tree to four, with a roster of 560 KB.
- **Everyone calling one rank** took 0.21 s for 999 on one host and 0.22 s for 511 machines, so 2 to
  4 s. Above 4,096 callers it needs a larger `somaxconn`, and on a flat network a neighbour table of
  more than the default 1,024 entries.
- **Closing** floods each departure to every rank, which is quadratic for the job. At 1,000 it took
  about 13 ms of CPU a rank, and half of `bench start`'s 4 s on one host. At 10,000 that is 0.13 s
  and 7 MB a rank, on machines of their own.
- **Ticks** look only at the peers in use. A change in the overlay still walks them all.
- **Sockets** follow the peers in use: 18, 31 and 33 on the three sizes.
