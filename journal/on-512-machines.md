# The main job on 512 machines

## The question

Does the user's job finish on 512 machines whose network has faults of its own? 0238eb5 did not: it lost
healthy peers after 9 and 15 s, and with a long timeout it stalled for a reason that nobody found.

One host cannot answer that. Its links fail only in the ways that we thought of, and 512 ranks on 32 cores run
too slowly to show what a full-speed job does to the failure detector. Fewer machines cannot either, since that
network has shown its silent links only above 256. So the test takes 512 machines of 2 cores, three spares and one
for the keeper, after a rehearsal of the scripts on 12.

1. Do 40 million tasks with default settings give the digest `af016f9ad7486d9d`, three times in three?
2. Do they with a killed rank, a paused one and a machine that is cut off for good?
3. How much slower is that than 8 of the same machines? All 64 groups of 8 run at once, which also tests
   the [old guess](scale.md) that the slowest hub sets the pace.
4. How does UCX do, connecting only the pairs that the graph uses?

Only 500 machines could be had. So 480 hold one rank each, and 16 of 4 cores hold two.

## The answer

Yes. These are of 99b8d20, on virtual machines whose tunnels use the ranks' cores. Round trips were 2 ms or more.
Each rank ran the commands of [0.1.0's series](performance-of-0.1.0.md), with a hosts file.

| Run | Digest | Seconds | Record p50 and p99, ms | Connections opened by a host: median, most |
|---|---|---|---|---|
| Defaults, three times | Right | 49.0, 48.3, 49.4 | 1.6, 24 in the first | 174, 777; then 45, 282; 48, 301 |
| UCX asleep with a lane for records, once | Right | 52.5 | 1.2, 25 | 82, 465 |
| 64 groups of 8, at once | Right in all | 22.0 to 45.4, median 38.6 | | 30, 589 |
| Three faults, with a checkpoint asked for every 5 s | Right | 111 | 2.0, 24 | 290, and 6,184 on a spare |

The first run's connections include 30 s of waiting for the last host to prepare its part.

**No link went silent this time:** no rank logged a detour, and UCX finished too. So the network's own faults, which
ended 0238eb5's attempts, were not there to be survived. Dead links have been shown only in namespaces. The old stall did not come back, and is
still unexplained.

**Efficiency** is 79% of the median group of 8, so the aim of 90% is missed, as it was by 0.1.0 with 81%. It is 93% of the
slowest group. The same graph took from 22 to 45 s on groups of like machines, and a job whose steps wait for their neighbours runs at the
pace of its slowest part. That supports the old guess. A library can win back little of that gap.

**Against UCX** the lead is 7%, far from half of its loss. The bound is 11.5 s, and it leaves out the network. I took it that each step of 150 us waits
for a hop of over 1 ms, which was wrong: 2,170 steps took 21 ms each. A hub has twice the others' work, so workers idle 47% of the time even at the bound, and in
the runner's simulation a hop of 1 ms costs nothing. The 45 s fit a hub that gets 0.9 Gbit/s, or one that pays 70 us a message and 4 ns a byte. Workers were idle for 70% of the time, and pre-empted for as long as they worked, mostly beside the tunnel, which pays for
each packet. On 8 machines the lead was 15% (36.8 s against 43.1, once each).

**The faults,** with the keeper on a machine of its own:

| Fault | Declared lost after | Work resumed after | Of which reading |
|---|---|---|---|
| A hub is killed | 5.6 s | 10.9 s | 0.8 s |
| A rank is stopped for 25 s. It woke, was told that it had been retired, and exited with 1 | 7.4 s | 12.1 s | 1.0 s |
| A hub's machine is cut off for good | 7.7 s | 13.6 s | 1.0 s |

The last is counted from when its peers stopped hearing it. What that showed:

- A keeper that runs by itself did not see a crash. It waited for the ranks, which take a refused call for a hiccup for 5 s.
- From the declared loss to the next view took 5 to 6 s, against 2 s on 8 machines.
- Spares polled the keeper, and one rank held 718 sockets after the recoveries.
- Every hub advised reserving one of its two cores.

Before that, 512 hosts in namespaces, on 16 cores that other work also used, lost two hosts and then rank 0. They gave the
right digest, and resumed after 13.2, 11.3 and 4.2 s.

## Again, before the release

Since that series, heartbeats, the pushing of blocks, who writes a record, and the keeper's handling of a crash have all changed. They have
run on 128 machines at most, and that network loses links only above 256. So the same four questions are asked of the code to be released, on as many machines, with two more:
does work now resume within 2 s of a crash and 12 s of a lost host at this size, and what do dead links cost there?

These are of ddb2103f, again on 496 machines. Every run on 512 ranks gave the right digest, and every rank exited with 0 but the three victims. The one that was cut off was still waiting for its keeper 45 s later, when the logs were taken.

| Run | Seconds | Longest wait of a record, s |
|---|---|---|
| Defaults, three times | 45.2, 47.3, 47.4 | 1.19, 0.52, 0.58 |
| UCX as before, once | 51.4 | |
| 64 groups of 8, at once | 21.8 to 47.8, median 36.9 | |
| Three hubs each lose two of their links, and 20 s later two others instead | 49.5 | 1.66 |
| The same three faults as before | 106.7 | 1.44 |

| Fault | Work resumed after | Of which reading | Before |
|---|---|---|---|
| A hub is killed | 2.5 s | 1.3 s | 10.9 s |
| A rank is stopped for 25 s | 11.3 s | 1.2 s | 12.1 s |
| A hub's machine is cut off for good, from when it was last heard | 11.8 s | 1.0 s | 13.6 s |

So both aims for resuming hold at this size, since they leave out the reading. No healthy rank was lost, and all twelve cut links got detours.

**Four links that we had not cut also got a detour,** three in the first run and one in a group of 8. Each was a hub's, and only that end logged it. The logs do
not say whether the link was silent or only slow. That first run was the fastest.

**Efficiency** is 78% of the median group, so the aim of 90% is missed again. This time the slowest group of 8 took longer than all 512 did.
The lead over UCX is 8%.

A start script that was not executable left the machines idle for three minutes, since I waited for its result and did not look at its log.

## A correction

This entry blames the idle workers on hops. A later model-made trial showed that the hubs are the limit. A hub has twice the others' work,
so workers idle 47% of the time even at the bound. The 2,170 steps took 21 ms each, and a hop about 1 ms. On 8 ranks of 2 cores, the graph
took 3.45 s without delay and 3.35 s with `--delay-us 1000`, and the hub's own tasks were 94% of the critical path.
