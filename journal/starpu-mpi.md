# Bounding the early messages of StarPU-MPI programs

[The first version](unshipped/starpu-mpi.md) of this library took every message as an offer, and kept each early one in
memory. So 2,000 early blocks of 1 MiB took 2 GB, as they do on Open MPI. Its programs count on a send to finish
before its receive, so the messages cannot all be left at their senders either.

| Design | Verdict |
|---|---|
| Leave an offer open while the budget is full | Not built. Open offers fill Landfall's own budget, and the message of a ready receive is then never offered |
| Post real receives, and take offers only for early messages | Not built. An offer can be on its way to the handler while the receive is posted, which then takes the next message |
| A receive in the core that allocates within a budget, over a range of tags | Built later as `subscribe_range`, for runtimes that take all of a range that way. This library cannot use it: it has the same race, unless the core also matches later receives to the messages that it has confirmed |
| **Reject the offer, and have the sender send again on a second channel** | Chosen. The receiver posts a receive there at once, whose buffer follows. So no offer stays open, order holds on each tag, and the core needed only `accept_scatter`. A parked message costs two more round trips |

With 50,000 early sends of 1 MiB, received last first, the receiver grew by 129 MiB and all arrived.

Transfers now match in the order in which their handles become ready, as StarPU-MPI's do. The first version used the
order of submission, which needed a queue for each tag and was not what the programs are written for.

A synchronous send at first took two messages, since an offer had no room for a flag of the user's. It is now one
message with a header, unless its receive is not ready and it is parked.

Each communicator at first had a channel for its offers, which a rank began to serve when it first used that communicator. So a send
on one that the receiver had yet to use did not finish, and a program that received on two communicators in the other order hung.
All offers now share a channel, and their header names the communicator. Parked messages keep a channel for each, since one that
waits for its buffer holds up the later ones on its tag.

## What passes

StarPU's own MPI tests were compiled one by one and run on four ranks.

| | Pass | Fail on Open MPI too | Fail only here |
|---|---|---|---|
| Debian's examples for 1.3.10 | 20 | 2, and one skips itself | 0 |
| The tests of 1.3.10 | 56 | 2 | 0 |
| The tests of 1.4.12, but for three that did not compile that way | 78 | 3 | 0 |

`stats` of 1.4 failed at first, because that version hides the function that feeds its counters. The library now counts by itself there.

After the changes below, a second build of those tests, with stand-ins for StarPU's private headers, gave 54 passes of 55 for 1.3.10
and 77 of 78 for 1.4.12. The one failure of each fails on Open MPI too. Three and five tests did not compile that way.
The receiver of the 50,000 early sends grew by 118 MiB. A rank of a running Cholesky on four ranks was killed 20 times and stopped 20 times.
`mpirun` had ended within 0.4 s of each kill, and within 7.9 s of each stop. A repeat with the final idle hook gave 160 MiB, 0.5 s and 7.9 s, and
[these counts](compatibility-of-0.4.md#ways-of-getting-it).

## Callbacks that wait for no thread

The library's one callback thread had to win a core from StarPU's spinning workers for each offer and each completion.

| Design | Verdict |
|---|---|
| A ready queue whose `push` runs the jobs | Not built. The log sink and the steps of collectives would run on the network thread too, and a post to a closed node would run its callback inside the post |
| A kind of `Channel` whose callbacks run at once | Not built. Collectives and stores made from it would inherit that |
| **An option of each post and handler, for successes only** | Chosen. A failure's callback may call `exit`, and failures are the only completions that can come outside a turn |

Seconds on 8 ranks of 4 cores, in three alternating runs on a quiet host:

| | Cholesky, tiles of 960 | Tiles of 120 | Stencil |
|---|---|---|---|
| Through the callback thread | 6.46, 5.97, 6.19 | 1.69, 1.42, 1.43 | 4.63, 4.40, 4.25 |
| At once, with small early messages copied at once too | 6.38, 6.06, 5.87 | 1.56, 1.38, 1.44 | 2.62, 2.64, 2.55 |
| And StarPU's backlog, as shipped | 6.20, 6.06, 5.34 | 1.59, 1.39, 1.44 | 2.82, 2.63, 2.75 |
| And one reserved core | 7.19, 6.69, 7.06 | 1.59, 1.37, 1.38 | 1.44, 0.88, 0.92 |
| Open MPI, polling on its own core | 6.82, 6.51, 6.11 | 1.51, 1.38, 1.34 | 0.89, 1.12, 0.89 |

I had expected running at once to close the stencil's gap, as it had in a trial with a core to spare. It closes half. The rest is the
control thread's own wait for a core. These are the kernel's scheduling statistics for 3,000 iterations on 2 ranks of 2 cores:

| `lf-control`, both ranks | Ran, s | Waited for a core, s | Times that it ran |
|---|---|---|---|
| Beside a worker on each core | 1.17 | 1.18 | 38,000 |
| On a reserved core | 0.89 | 0.11 | 20,000 |

A reserved core is not the default, since it costs the large tiles 16% and Landfall takes none unasked.
[An idle hook](starpu-idle-workers.md) later ended that wait without one.

## PaStiX

The aim was 0.8 of the best StarPU-MPI set-up. On 2 ranks of 2 cores it is 0.95: 6.18, 5.12 and 4.53 s, against 4.78, 5.37 and 5.77
with MPI yielding beside the workers. It is 0.6 of the set-up with a core for polling. In one such run, StarPU's workers ran for 19.7 s and all of
Landfall's threads for 0.27 s, and those waited 0.23 s for a core. So at this size the factorization only computes, and no
transport could gain a fifth.

On 8 ranks of 4 cores it is 0.92. These are the seconds to factor a 64³ Laplacian, in two series of alternating runs. The manual has the second:

| Landfall | Open MPI, own core | Open MPI, yielding | The default scheduler |
|---|---|---|---|
| 4.61, 4.51, 4.12 | 5.11, 5.02, 5.18 | 9.22, 10.19, 8.34 | 4.72, 4.39, 4.21 |
| 2.05, 4.80, 4.66 | 4.74, 5.09, 5.10 | 8.99, 9.16, 9.63 | 4.23, 4.34, 5.05 |

A build at idle priority ran beside the first series. Short builds and a trial on four cores overlapped the second's first round, and its last round, with
nothing beside it, gives 0.91. The 2.05 s passed the residual check too. It was the first run of its series, and I do not know why it was so
fast. In both series idle workers [stopped yielding after one long yield](starpu-idle-workers.md#one-long-yield-proves-nothing).

The miss is PaStiX's own imbalance. A profiled run took 3.65 s, of which 2.86 lay between its first kernel and its last. Two ranks spent 8.5 and 8.8
of their 11.4 core-seconds in kernels, and the other six 2.5 to 4.9. Those two kept over three cores computing from the first second until just before
the end. Landfall's threads took at most 0.8 s on a rank, and the busiest link carried 624 MB, or 0.5 s of its time.

A first series was useless: identical runs took 6.5 to 14.6 s, while the host stole a sixth of the CPU time. In the first third of a factorization, workers spent 53% of
their time waiting for other cores to flush their TLBs. The compiler turns PaStiX's `malloc` and `memset` into `calloc`, so a kernel first
reads the shared zero page and then faults again to write. `-fno-builtin-malloc` cut a small run's 1.8 million such flushes to 565.

## The user's header

A first version gave each frame 8 more bytes for a 64-bit header. That taxed every record and confirmation for a rare feature. It also
reshuffled the simulator's schedules, and 4 of the 500 in `LateError.NotInSchedulesOfFlows` were then late, where 3 are allowed and 2
had been. I did not establish whether that was chance. The header is now 32 bits, in a word that each type of frame had to spare.
