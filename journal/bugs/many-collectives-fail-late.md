# With many collectives pending, errors came after 12 to 36 s

**Found** by a model-made test of the clients. A peer was stopped while 50,000 reductions were pending on 64 ranks, or a million
barriers on two.

**Cause.** The limit of 2^20 counted a collective as one post, although a root has a receive for each member. Each of those formatted
an error that nobody read. And a barrier that waited for its tags failed only in its turn, after a trip to `lf-sum`.

**Fix.**

- An operation that waits for shared tags leaves the line when its guard ends, and one that has failed passes no turn on.
- A step that is revoked after its collective has had an error formats no text.
- Collectives have a limit on what must be failed: 2^21 transfers, with 8 more for each operation.

CPU-microseconds to fail one, on two cores of a host with a load of about 130:

| | With the first half of the first change | With all |
|---|---|---|
| A plain receive, for scale | 1.3 | 1.8, by noise alone |
| A root's receive | 2.5 | 0.9 |
| A barrier | 18 to 24 | 8 |
| A contribution | 12 | 10 |

The loss is known after 7.3 s. So the limit leaves the errors about as long as 2^20 receives take: under 2 s on those cores.
At the limit, the last of 29,537 reductions on 64 ranks failed after 8.6 s there, and so did the last of 209,715 sums on two.
On a host of 32 cores, single runs gave 9.1 s for the reductions, and **10.5 s for 209,000 barriers on two ranks.** The hypervisor took 22
CPU-seconds in the 112 s around the latter. So the limit leaves too little slack, and that is a known issue.

**A wrong guess.** Leaving the line was not enough. Guards fail oldest first, so each failure handed the turn to an operation whose
guard was still 4,096 places away, and all made the trip as before.

**Not chosen.** 50,000 reductions on 64 ranks are 3.5 million units, and a limit of 2^22 would take them. They would need over 3 s on
crowded cores. Beginning only some rooted operations, as for those without a tag, could deadlock, since members post them in any order.

**Cost.** A program that kept more pending now gets `no_room`. Each collective pays two atomic additions.

**Test.** `ManyCollectives.OneThatWaitsForItsTagsFailsWithoutItsTurn`, and `tests/faults/store/many_collectives_fail_late.sh`, which
finds the deepest count that is accepted and stops a peer under that.
