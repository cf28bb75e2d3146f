# What a barrier of StarPU 1.3 waits for

Three tests in a row found a transfer that our barrier left pending, or waited for in vain. So we read StarPU 1.3.10's.

It looks once at whether any request has yet to be handed to MPI. If none has, it waits for tasks and calls `MPI_Barrier`.
Otherwise it sleeps until its thread has nothing left to do, which is when **all** of the rank's detached transfers have ended,
on any communicator. A ready receive counts as handed over at once. A send counts only once that thread has woken, so a barrier
right after a send waits nearly always, and one after a pause never does. `starpu_mpi_wait_for_all` is the same call.

Our rule is the same, but never waits less: a barrier that finds new work waits for every transfer whose peer is not known to
wait too. Members learn that of each other in their rounds, and of outsiders from the search for deadlocks.

| Option | Result |
|---|---|
| Wait for every transfer, as 0.4 did | Hangs a receive that is posted before a barrier for a send after it |
| Leave every transfer that lacks its other half | A wrong answer if the peer is outside the barrier |
| Always wait for outsiders (not built) | Would hang the first program, if the sender is an outsider that waits in MPI |
| StarPU's rule alone, with no rounds (not built) | A rank with only receives would not wait for them, as it did in 0.4 |
| Count a send as new only while it is pending | We guessed that a round trip outlasts the waking of StarPU's thread. On crowded cores, 67 of 1,200 waits after a swap left the receive pending, against 1 on Debian's build |
| StarPU's rule for outsiders, and rounds among members | Shipped |

A send counts as new for 0.1 s, since a thread may lose its core between the send and the barrier. That leaves one difference.
If a barrier follows a send within that time, with no wait of StarPU's for it, and an outsider posts its half only after a loop of tests that waits for
the barrier's end, ours hangs. ([Blocking calls are recognised](bugs/graphs-waits-in-mpi.md).) StarPU's hangs only if its thread has not woken by then. A shorter time would trade that hang for
a wrong answer.
