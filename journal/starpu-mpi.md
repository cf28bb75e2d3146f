# Bounding the early messages of StarPU-MPI programs

[The first version](unshipped/starpu-mpi.md) of this library took every message as an offer, and kept each early one in
memory. So 2,000 early blocks of 1 MiB took 2 GB, as they do on Open MPI. Its programs count on a send to finish
before its receive, so the messages cannot all be left at their senders either.

| Design | Verdict |
|---|---|
| Leave an offer open while the budget is full | Not built. Open offers fill Landfall's own budget, and the message of a ready receive is then never offered |
| Post real receives, and take offers only for early messages | Not built. An offer can be on its way to the handler while the receive is posted, which then takes the next message |
| A receive in the core that allocates within a budget, over a range of tags | Not built. It has the same race, unless the core also matches later receives to the messages that it has confirmed |
| **Reject the offer, and have the sender send again on a second channel** | Chosen. The receiver posts a receive there at once, whose buffer follows. So no offer stays open, order holds on each tag, and the core needed only `accept_scatter`. A parked message costs two more round trips |

With 50,000 early sends of 1 MiB, received last first, the receiver grew by 129 MiB and all arrived.

Transfers now match in the order in which their handles become ready, as StarPU-MPI's do. The first version used the
order of submission, which needed a queue for each tag and was not what the programs are written for.

A synchronous send still takes two messages, since an offer has no room for a flag of the user's.

## What passes

StarPU's own MPI tests were compiled one by one and run on four ranks.

| | Pass | Fail on Open MPI too | Fail only here |
|---|---|---|---|
| Debian's examples for 1.3.10 | 20 | 2, and one skips itself | 0 |
| The tests of 1.3.10 | 56 | 2 | 0 |
| The tests of 1.4.12, but for three that did not compile that way | 78 | 3 | 0 |

`stats` of 1.4 failed at first, because that version hides the function that feeds its counters. The library now counts by itself there.
