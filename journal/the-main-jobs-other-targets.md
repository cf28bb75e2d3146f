# The main job's other targets: urgent records, shipped queues and `malloc`

Figures are single runs of `seismic-8x4` on virtual machines of 32 EPYC cores with Linux 6.18, where it takes 2.25 to 2.28 s over a floor of 2.07 to 2.10. Runs that lost
over two cores to the host's other tenants are left out. Every digest agreed. [The switches and scripts](patches/burst-trials.patch) are kept.

## An urgent record inside the graph

The aim is a p99 of 1 ms at no cost in run time. **It is missed.** The gate's row `seismic-urgent` gives one record in 101 the highest priority.

| | Seconds | Urgent p50, ms | Urgent p99 | All records' p99 |
|---|---|---|---|---|
| No urgent records | 2.28, 2.25 | | | 2.5, 2.4 |
| As shipped | 2.28, 2.25 | 0.32, 0.31 | 1.97, 1.97 | 2.2, 2.1 |
| Pauses of at most 250 us | 2.37, 2.40 | 0.26, 0.24 | 1.70, 1.18 | 1.8, 1.3 |

The last row is what a receiver would gain by shortening its pauses once it has seen an urgent record. It costs 5%, and still misses, so it was not kept.

What the control threads did while an urgent record waited, in mean us of one trace:

| | All 3,940: sender | Receiver | The slowest 2%: sender | Receiver |
|---|---|---|---|---|
| Pausing | 2 | 96 | 12 | 671 |
| In a turn | 93 | 80 | 302 | 408 |
| Waiting for a core | 47 | 46 | 427 | 174 |
| Asleep, which includes the link | 11 | 38 | 72 | 53 |

The roofline is a bare hop, of about 0.1 ms. But with no pause at all the slowest would still take 1.4 ms: the hub's turn for a group lasts about 0.6 ms, and its thread shares a core with a worker.
So the target needs a path that shares neither the connection nor the thread. Two cheaper ones were rejected on paper:

- **TCP's urgent flag,** to end the receiver's pause. A proxy that does not expect it drops a byte.
- **The poster writes an urgent record during a pause.** It could overtake a send on its tag that is still in the mailbox, and it leaves the receiver's 1.3 ms.

## The shipped queues

The runner's tasks were submitted to each queue as plain jobs.

| | Seconds |
|---|---|
| `ThreadPool` | 2.37, 2.39, 2.32 |
| oneTBB | 2.49, 2.46, 2.44 |
| Its backlog does not fall to zero each time that the enqueued task is taken | 2.49, 2.47 |
| Its relay thread has a short slice | 2.48, 2.48 |
| Both | 2.50 |
| Both, and one thread runs a whole batch of callbacks | 2.33 |
| No relay thread | 2.40 |
| No relay, the steady backlog, and one thread for a batch | 2.44, 2.35 |
| UCX, asleep, on oneTBB | 2.93 |

So neither queue is within 1.08 times the floor: they take 1.14 and 1.19. On oneTBB, Landfall loses 0.45 of what that peer loses on it.

In a profile, the hub's cores had 600 ms more on oneTBB: 340 on workers, of which 120 were interrupts and switches and 70 the adapter and oneTBB, 150 on the control thread, in writes and
in waking the relay, and 150 idle. My guesses were the backlog and the relay's wait for a core, and both were wrong. What helps is to keep a batch on one thread, as the runner does.
That was not shipped, since one long callback would then hold up the rest. The next thing to try is to ask for a second thread only once a batch has run for 0.2 ms.

## Memory from `malloc`

| | Seconds |
|---|---|
| A heap that is touched first and keeps its pages, as `BlockPool` does | 2.30 |
| glibc's defaults, under which each large block is fresh pages | 2.85 |
| The same, with `glibc.malloc.hugetlb=1` | 2.99 |
| glibc's defaults over shared memory, with no network | 2.70 |
| glibc's defaults on UCX, asleep | 3.31 |

The library has no tax on such memory. The cost is fresh pages: 355,000 faults, and 660 CPU-ms of clearing pages on the hub, whose cores then idle for 1,900 ms. Measured from the run over
shared memory, Landfall loses a quarter of what UCX does. The first row had `GLIBC_TUNABLES` set `glibc.malloc.mmap_max=0`, one arena and a large `trim_threshold`.

## Two ranks of 16 cores

The hub's 14 workers are its limit, and in a noisy profile they spent 330 CPU-ms of 25,000 reading their CPU clocks, for a control thread that is pinned elsewhere. They no longer do.

| `seismic-2x16`: seconds; record p99 in ms | First host | Second host |
|---|---|---|
| 78584e8 | 1.62, 1.61; 2.9, 3.2 | |
| Before | 1.62, 1.61; 1.9, 1.7 | 1.583, 1.577; 1.6 |
| **No such readings** | | 1.570, 1.570; 1.6 |
| That, with one reserved core | | 1.538, 1.543; 2.8, 2.3 |

So the short graph is level with 78584e8. The long one was run beside it only on a host that was too noisy to tell. One reserved core would gain 2%, for a tail that is half as long again.

## The records of `multifrontal`

[Their p99 was once 3.1 ms](what-tiles-cost-a-busy-rank.md#each-change). It was 0.5 to 0.7 ms in seven quiet runs on two hosts, and 3.1 to 5.6 in three runs that lost time to other tenants. So that was noise.
