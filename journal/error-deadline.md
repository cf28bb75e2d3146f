# Errors within 8 s

Chaos campaigns had slowest errors of 8.96 and 9.45 s, and a 1,000-rank test had one of 12.3 s. Their
records were gone, so the search began again from new runs, and from the simulator, which was taught to
list its slowest seeds.

## What was slow

**The measure.** In 39 chaos runs of the old code, three errors took over 7.5 s. The peer that the
checker blamed had been reported lost 3 to 6 s earlier each time. The two that were looked at in full
were receives from a set, which must have matched *another* source's message and failed with that one. The
checker knew that a matched receive involves one source, but only if it succeeded. That may also be what
the 8.96 and 9.45 s were.

**The library too.** Of 250,000 schedules of the old code, 21 had an error after 8 s, and the worst
after 9.18 s. On saturated cores, chaos had 8.29 s.
These are the causes, with those that turned up on the way:

| Cause | Seed | Now |
|---|---|---|
| Tile bytes, acknowledgements and greetings each gave back up to half the timeout | | One rule, below |
| Frames posted while a dial hung were timed from the next dial, 1.5 s on | 36814 | A hanging dial is a probe at every tick |
| A rank that is only unvouched was timed from its first dial | | From when it lost its voucher, by up to 0.4 s |
| A peer that could not hear retired the connection, and the unanswered pings went with it | 104330 | The clock runs on, and the peer is dialled |
| One pause of the node made hanging dials keep their slots for seconds | 969467 | It takes two late ticks in a row |
| A stuck dial of the lower rank kept out the other's calls as "crossed", until one lost the other | 380529 | It is refused once |
| One busy signal from a waking peer restarted the clock of frames on a noisy path: 10.7 s | 1951519 | The first buys 0.6 s, and it takes a second to restart it |
| A collective's member closed midway, and its neighbour in the tree never entered: 11.3 s | Chaos 701 | Closing revokes the channel |

## One rule

A peer is lost when its oldest ping, dial or frame has gone `peer_timeout` without a round trip that
began after it. Headway (an acknowledgement, tile bytes, TCP's trickle, the first repair) sets that clock
back by twice the time since the last headway, and by 0.4 s at most. So a slow link stops the clock, and a
burst of any size buys 0.4 s and twice its length.

| Peer | First probe after the fault | Loss |
|---|---|---|
| Connected | Up to 0.5 s | 6.6 s, plus any burst |
| Not connected | Up to 1.5 s, by a neighbour's doubt | 7.6 s |

The second row has no hard bound: each watcher that stops just before it would have spoken adds
1.4 s. That takes all of a rank's watchers going one after another, and even with two watchers the
simulator's worst was 7.73 s.

| Tried or weighed | Outcome |
|---|---|
| Headway also gave frames their 0.3 s wait for a ride again | Errors of 7.4 and 7.5 s in chaos, after one-way cuts |
| 0.4 s for every tick with headway | A stopped process's kernel took four gulps as a cut healed: 8.12 s, seed 626405 |
| No time for a repair | A 4.75 s cut on a 2,500 B/s link lost a peer just as it delivered: seed 980892 |
| A readmission's clock ran on into its session | One that succeeded after 6 s lost the peer 30 ms later: chaos seed 104, on saturated cores. `Script.AReadmissionAtTheLastMoment` fails without the fix |
| Time an unvouched rank wholly from when it lost its voucher | Not built. A rank behind a long queue of dials would get less than 5 s to answer, or be lost undialled |
| A shorter `peer_timeout` | Not needed. A cut of 5 s takes up to 0.5 s more to redial, so little is spare |

In the simulator, 128 of 512 ranks cut off give their last error at 7.45 s, against 7.86 s before. The
9.1 s on 512 machines was counted from the first sign of a cut that took 1.7 s to reach them all.

## The campaigns

Runs of 100 s, four at a time on 8 cores. The heavy load is `--messages 40000 --bytes 400000000`. A
saturated run lasts 90 s and shares 2 cores with another, and with four busy loops.

| Commit | Load and seeds | Slowest error | Violations |
|---|---|---|---|
| e1c5389, before | Saturated: 101 to 108, 111 to 118 | 8.29 s | 18,145, and in each run that was read they were `no_hang` on the any-source tag |
| Between that and 08b2c5a | Heavy: 701 to 712 | 11.32 s | 3: the collective above |
| e25f4db | Default: 801 to 816. Heavy: 701 to 716. Hiccups: 901 to 916 | 7.17 s | 0 |
| e25f4db | Saturated: the same 16 | 8.42 s | 4,175 `no_hang` on the offered and subscribed tags: see [chaos.md](chaos.md#checks-that-were-wrong) |
| 9761ddc | Default: 1001 to 1020. Heavy: 1101 to 1116 | 7.24 s | 0 |
| 9761ddc | Saturated: the same 16 | 7.13 s | 1 `healthy_pair`: the readmission above |
| 713ff6d | Default: 1201 to 1220. Heavy: 1301 to 1312. Hiccups: 1401 to 1408. Saturated: 101 to 132 | 7.23 s | 0 |

The 8.42 s was a collective. Its rank's sends and receives had failed after 6.4 s, but its worker posted
nothing for over 4 s, and a collective finishes on the worker. That can happen again.

## A starved host

The engine's clock counted at most 0.3 s a turn, and now counts 1 s. A rank that gets a turn every
0.8 s reports a loss within 9 s, and loses no healthy peer: `Script.AStarvedRank` fails on the old clock.
A larger cap would leave too few turns for a handshake within one timeout.

The 12.3 s itself did not come back. The all-to-all with one rank stopped, timed to the loss:

| Ranks and cores | Before | After |
|---|---|---|
| 1,000 on 32, alone and beside 500 busy loops | | 7.75 and 7.85 s |
| 500 on 8 | 7.91 s | 7.99 s |
| 650 on 8 | 8.93 s | 8.06 s |
| 800 on 8, twice | 8.40 and 8.56 s, and both failed | 8.69 and 8.29 s |
| 860 on 8 | 8.66 s | 46 healthy peers lost |
| 920 on 8 | 404 healthy peers lost | 570 |

"After" is from builds between the first and the last change. In the failure at 800 that was read, the
completions were queued at 10.35 s, 1.8 s after the last turn that found a loss had begun. So the thread
probably lost its core in mid-turn, which no clock can mend. At about 110 ranks a core the job collapses
either way, and the truer clock may bring that a little sooner.

## New seeds, and a rank short of sockets

The first two million seeds had guided the fixes, so their passing said little. Each further few million
found more.

| Cause | Seed | Now |
|---|---|---|
| Bulk dials went to the front of the queue, so those that kept failing starved an older one | 4807131 | First come, first served |
| Frames kept the debt of a cut although a new connection had long been moving them | 3103279 | A connection that lasts 0.8 s clears it |
| A closing rank did not redial a broken connection to say farewell | 3706632 | It does |
| A peer that was heard but answered no ping was doubted 0.4 s later than a silent one | 3471288 | At the same time |
| Two ranks that each heard the other doubted were on nobody's ring, so a revocation never crossed | 6606865 | Doubted ranks that lack a revocation are called in turn |
| After several failed streams only a whole chunk counts as headway, and one took 7 s | 6313715 | The next chunk is 4 KiB |
| A probe waited for a socket | 6697050 | Below |

The last showed only 8.9 s, but nothing bounded that wait. A script made it worse on purpose: one rank of 120,
sending to all, is cut off. Connections with unsent data kept their sockets until their own peers were lost, and
only then were the other peers dialled and timed. That is two timeouts in a row. The 12.3 s may have been this, but
that was never shown. Seconds to the last error, the worst of 28 mixes of load and moment:

| Design | Cut off, 24 sockets | Cut off, 96 | 60 peers stop, 24 | 60 peers stop, 96 |
|---|---|---|---|---|
| Before | 15.2 | 12.2 | | |
| Overdue connections give up their sockets, and idle sockets serve as dialling slots | 8.8 | 7.9 | 13.8 | 8.2 |
| Also, spare connections are retired for such slots (**kept**) | 8.8 | 7.9 | 13.8 | 8.2 |
| Also, a dial that loses its slot waits 1.5 s before the next | 8.4 | 7.9 | 12.6 | 7.4 |

The third row helps only the lighter mixes, by up to 3 s. The fourth did not change the worst case of all, which is
119 stopped peers and 24 sockets (14.7 s), and it would slow repair during a mass failure. A stopped peer's kernel
completes the connection, so its dial looks like a busy peer's and holds a socket for 0.4 s or more. With as many
sockets as stopped peers the worst was 9.4 s, and that is the stated limit.

The all-to-all tests on 1,000 and 300 ranks then failed, beside a fault campaign that had most of the host. That looked
like this change. But with 54 busy processes on 18 of its 26 cores, the 300-rank test lost healthy peers in both runs
of the old code and in one of two of the new. On the quiet host both passed.
