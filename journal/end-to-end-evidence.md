# Evidence is end to end

## The problem

An independent, model-made check found hangs and false losses with one root. The detector and the stall rules took the
kernel's word, or a local shortage, as evidence about the peer.

| Steps | Got | Cause |
|---|---|---|
| A relay stops forwarding one direction of one connection | Pending after 45 s | Only TCP's retransmissions were faults |
| Each host has a proxy that accepts first. One link is cut | Pending after 60 s | Any TCP handshake was a proof |
| The application holds every descriptor. A quiet link is cut | Pending after 30 s | A probe with no socket was a proof |
| One of 64 hosts admits 25 SYNs a second | 9 to 14 ranks lost, 270 SYNs a second | Misses were retried every 0.2 s |
| A queue of 1 s | Every new peer lost | Dials were given up after 0.4 s |
| Large frames are dropped | Up to 17 s, or no hint | The verdict followed TCP's timer |

## Stalls: overtaking

A plain timeout on the peer's acknowledgement was not built. The first failure detector died of exactly that
in a dense start. The rule is comparative instead: bytes are stalled when a *later* connection is answered and
they still are not. Queues, slow links and paused peers delay both alike.

That was my main wrong guess: that a host answers in order. It does not. The accept path and the event queue
are separate, and a sender of tiles takes up to four turns for a grant but two for a handshake.

| Version | 256 ranks on 2 cores | Simulator |
|---|---|---|
| Overtaken as soon as the second connection answers | 81 losses | A sender with a turn every 0.4 s never finished a 50-byte chunk: each stream was replaced just before it delivered |
| Each rank measures how long turns take. Second connections are spaced by ten turns and wait four | Passes, 10.7 s | One such loss in 30,000 schedules |
| A bulk stream also needs three times the dial's own time of silence | | None in 30,000 |

The measure grows by at most a factor of two for each sample. Taken at face value, one paused peer put the
next verdict off by seconds.

The sender of a tile no longer asks TCP whether its chunks are stuck. The receiver's retry carries a flag, and
the sender counts those. That also covers swallowed grants with a paused receiver, which the sender could not
see before: its error now comes within 9.3 s at every offset of the pause.

I removed `acknowledged_bytes` too, and had to put it back. Behind a queue of 10 s the receiver's receipts
cannot arrive, because their own acknowledgements are in that queue. TCP's count stays as a hint of a steady
flow, and can give no verdict.

## Dials: a rival, not a longer timeout

One socket with a timeout of 2.2 s is less code. But the gap between its SYNs is 1.2 s, and faults that are 1 s
apart must count as two. So the first socket is kept and a second is renewed every 0.4 s.

## Probes

| Option | Why, or why not |
|---|---|
| Every probe is answered by the far process | Uniform, but it wakes each of 512 hosts 255 times a second, and a busy peer holds the prober's socket |
| Keep connections to the awaited peers | A receive from any source names them all, and an idle rank must stay under 20 sockets |
| **Knock until the answer shows the same port, then bare handshakes** | Chosen. A proxy cannot help using a port of its own |
| Retry a miss at 1 a second, and keep the connection that gets through | Raises the rate just where it is limited. At the normal rate there are three chances, and by calculation 1% loss then costs a peer a second in a job of 512 |
| **Ask the far rank, by relay, to call back** | Chosen. The chances are independent of its firewall. In the simulator a limit of 25, 10 or 1 a second loses nobody, and no 2 s has more than the usual 31.5 a second |

With the limit on *every* host, call-backs are SYNs too. The peak was 51 a second, until the kept connections
took over. The mean over a minute stays under the usual rate.

Behind a proxy, a probe that gave up its socket after 25 ms lost healthy peers in 10 of 150 large schedules.
It now keeps it for 1.8 s, and the rest wait. That trades a false loss for a late one when very many links are
cut at once.

The reserve of descriptors leaked: between closing a probe and refilling, the control thread could win the
descriptor. A test had been loosened to allow that. The control thread now gives such a socket back, and the
test is strict again.

## Short turns

With one rank dead, a proof renews a lease only after 1 s of running. A rank that ran a tenth of the time
needed 10 s for that, and a lease lasts 4. Counting wall time mends that case, but not a stop of 4.5 s in every
5.1. Leaving silent ranks out of the count is unsafe, since a cut may heal during the pause. So the wait is half
of the process's usual burst, and falls by a quarter with each pause. One pause changes nothing.

Under a CPU quota, 32 busy threads left the health thread gaps of 0.4 to 1.5 s at 9% of a core. A gap counted
for 1 s at most, and at 6% an error took 30 s. Counting every gap would make an overloaded host lose its peers,
so a gap of up to 4 s counts when the process used CPU in it. Three runs at 6 to 8% then gave two errors in
under 10 s and one in 14.2 s; a fourth did not end within its 45 s. A thread cannot report before it runs.

## Cost

`all-pairs` on 256 ranks and four cores took 7.2 and 8.9 s before, and 8.0 and 8.9 s after, with 74,000 to
76,000 connections either way. The host was not quiet. The record path gained no work.

## Seeds that failed on the way

The generator changed between these, so the numbers are only a record.

| Seeds | What | Now |
|---|---|---|
| 805, 3116, 7869 | One late heartbeat after a cut passed for a slow link, and put a verdict off by 2 s | It takes a second of slow ones |
| 18266 | So did the only neighbour, which was starved | Only round trips over 1 s count |
| 2126, 5640, 6964, 8233 | Errors at 8.0 to 8.15 s: the simulator let a stopped worker delay turns that the control thread takes | The simulator is mended |
| 30, 3705 | A health dial that had connected and was swallowed never ended | It gets a rival |
| 3488, 5996, 7120 | A probe that lost its socket counted, before any answer had shown the proxy | Not until some path is known to be direct |
| 12750, 16441 | A dial behind a proxy was ended on a timeout, and dated wrongly | It goes on, and reports faults |
| 23758, large 26 | The slow sender above | `Pace.AStarvedSenderOfTilesIsNotOvertaken` |
| Large 1017 | A starved peer took 2.3 s to get to a knock, which had been given up | A knock waits for as long as its socket is free |
| Large 1057 | A limit of 37 SYNs a second, in a dense start of 143 ranks with 24 sockets each | Not mended. The simulator now scales the limit with the job |
| 72026450 | A false loss of a starved peer. A retry sent its greeting in the very tick that withdrew it, and so ended a working link | Links are judged first |
| 73042055 | A false loss. A swallowed health dial had no socket for a rival, and never ended | It is given up after 5 s |
| 21003 | A retry that was put off for load cleared the timer | It does not |
| 24962 | `old_incarnation`, from the checker subtracting a pause and a starvation that overlapped. The old process had run | Short turns are not combined with pauses |

## Not mended

Of 100,000 schedules from seed 1,000,000, 11 break a rule. Ten are errors after 8.1 to 8.8 s, where the
simulator allows 8, and all that I read have a swallowing relay together with another fault on the same path.
One holds a socket too many when idle. Two faults in a row each take 1.2 s to notice, and the margin is 0.3 s.

| Seed | What |
|---|---|
| 1018082, 1010405 | A swallowed greeting to a peer that is paused for seconds: 8.2 to 8.3 s |
| 17577 | Noise that spares handshakes, towards a rank that is still joining: 9.4 s. The noise shows only once the join ends, and 5.6 s must pass from then |
| 17678 | A relay swallows connections, and then a path swallows tiles: 8.3 to 9.1 s |
| 28993 | A relay swallows the job's first connections, so no probe shows the proxy, and later passes only handshakes: 14.9 s |
| Large 48 | A rank with 24 sockets, a turn every 0.2 s and 128 awaited paths gets round to the one cut link too late: 11.4 s |

A later run of 240,000 found those two false losses and 17 late errors, and no wrong data.

| Seeds | What |
|---|---|
| 71040492, 72001195, 3010265 | 10.7 to 12.4 s. In the first, a relay swallows from the job's first moment, so no probe has shown the proxy, and a silent handshake passes for a busy peer. I have not read the others |
| 72035346, 72024875, 73017401, 73048484, 70040594, 70055185, 71021538, 71023671, 72006668, 73045326, 73052694 | 8.0 to 9.7 s, with a swallowing relay |
| 73032927, 72015758, 73037061 | 8.0 to 8.6 s, with proxies |
| 72058687 | 9.1 s, and the only one with none of the new kinds of fault: noise, and two pauses of the peer. The timer starts at most 1 s before suspicion, as it did before |

About 4 large schedules in 100 fail.

| Large seeds | What |
|---|---|
| 1039, 1075, 1078, 1082, 2016, 2030 | `settles`, by one to seven sockets. Those that I read hold substitutes for dead neighbours, or seem to be sampled just as their probes go out. The code before this change fails so too (its seed 2001) |
| 1106, 2091 | A starved rank with few sockets fails its `readmit` of a replacement whose `join` is slow |
| 2080 | A false loss: a proxied rank with 64 sockets gives up a knock that a starved peer has not got to |
| 1063 | 8.5 s, with a swallowing relay |

The next thing to try is the dialler's port in the greeting, so that `join` already shows a proxy.

A rank with a turn every 0.8 s has no time to spare for a hiccup of 5 s, since a repair takes it three turns.
Ordinary schedules therefore combine short turns only with ranks that die, leave or are replaced.

## A flow with gaps

`SlowLink.ThatWasFastAMomentAgoIsNotDead` lost a healthy peer in 7 of 60 runs once heads were pushed. A
link falls to 250 kbit/s, so heartbeats wait ten seconds in its queue, and only the flow of bytes vouches
for the sender. Tracing showed the flow interrupted for 0.6 to 1.6 s, several times a run. The head and the
tail now share that queue on two connections, so the likely cause is TCP retransmitting for the one that waits.
Each gap restarted the 1.5 s that a flow must last, and so it seldom counted.

| Option | Result |
|---|---|
| Allow gaps of 1.4 s | 120 of 120 runs passed, but single bursts a second apart would count as a flow |
| Let a gap of up to 1.5 s neither count nor end the flow | Chosen. 160 of 160 passed |

## A million schedules

At `a579f4a`, 125,000 seeds from each of 80,000,000, 81,000,000 and so on to 87,000,000. 129 failed, and none
damaged, lost or repeated a message.

| Rule | Seeds | What |
|---|---|---|
| `old_incarnation` | 80118937, 85017209 | **Wrong, and as old as the leases.** A rank slept through a replacement's `join`, woke, and renewed the running old process's lease after 50 ms. The replacement's waiting handshake took 55 to 65 ms. The wait is now 1 s |
| | 83018788 | **Wrong.** With that mended, the join and one pause still passed for a habit of short bursts, and cut the wait to 0.25 s. It now takes three pauses in a row |
| | 80111991, 84097375, 87000367 | A relay swallowed connections, and the replacement's call did not reach the running reader in 4 s. That looks like the undecidable case, which the checker does not recognise under a relay. They still fail |
| `healthy_pair` | 80070167, 85048193, 87086673, 86118729, 80060942 | A repaired link that delivers does not clear the stall timer soon enough: that takes two acknowledgements of its own frames, and arriving frames do not count. Not mended. The first three need no relay or proxy |
| | 85119602 | Both ends redial, each hangs up its own call, and that reset is the deciding fault. Not mended |
| | 85121175 | Swallowed connections run into 4.8 s of noise. Not mended |
| `error_deadline` | 116, such as 80021115, 81000391, 82020543 and 83000016 | 8 to 11.95 s. Not read |

`Incarnations.ARankThatWakesGivesTheReplacementsCallTimeToFinish` keeps the first two rows. Its first
version had a long, even path, and passed on the old rule too: the heartbeat was as slow as the handshake. It
takes jitter.

Of 1,000 large schedules, four runs of 125 finished within their time limit, and 28 of those 500 failed: 16
`settles`, 4 `error_deadline` (up to 12.1 s) and 8 `healthy_pair` (52000, 52022, 52076, 52088, 52122, 53098, 53103,
57031). The unfinished runs added two false losses, 51009 and 54039.

## The dense start afterwards

`all-pairs` on 512 ranks that share 16 cores, with default settings, gave the right digest in 21 of 21 runs at
`a385d48`. It took 6.8 to 9.1 s, with a median of 7.9. Three runs of `b4cc6e4` between them took 6.55, 6.60 and 8.15 s.
So it may have become a fifth slower. That was not profiled.
