# Finds of `solvers`

A model-made test of programs that follow the manual. None needs an injected fault. Each script showed its bug in 4 of 4 runs at once on
three cores, and held in 4 of 4 with `CONTROL=1`. Causes were read from the code, and no rule was tried. "New" compares with c8457b1c.
StarPU-MPI's files are in adapters/starpu_mpi. The programs of 3 to 5 are right on Debian's StarPU-MPI, and touch their memory without
acquiring the handle, as that of `programs` 3 does.

## Wrong answers

### 1. Cancelling a post that has already failed shifts later messages (`cancel_after_refusal_shifts.sh`; the release shifts even with no cancel)
- **Steps.** A send or receive with `buffer_follows` is supplied a null buffer, and its callback gets `invalid_argument`. The program cancels it, and posts the next.
- **Got.** The first receive gets the second message, or the second receive the first. The status is 0. In a random test, later posts that were already pending got `cancelled`.
- **Promise.** promises.md: "Cancelling a finished operation: nothing happens"; a refused post lets no later message into the wrong receive.
- **Cause.** src/protocol/base/ledger.cpp:139 makes the operation its own placeholder, under the program's id, so src/protocol/messaging/messaging.cpp:157 finds and cancels it.
- **Rule.** `cancel` ignores the id of an operation that has completed early.

### 2. OpenMP under GCC: a handler's tasks read freed captures (`handlers_tasks_lose_captures.sh`; the release too)
- **Steps.** A subscription's or offer handler's task uses three captured numbers. The program cancels the handler after the last message, and `ended` calls `finish`.
- **Got.** `run` succeeds, and the sum is garbage. A captured vector did not show it.
- **Promise.** schedulers.md: "A task may use what its callback has captured". This is `clients` 3 for handlers.
- **Cause.** A handler is a `std::function`, so no `CallScope` surrounds it. src/protocol/messaging/standing.cpp:39 destroys it once its last call has returned.
- **Rule.** A handler's closure outlives its tasks too.

### 3. StarPU-MPI: `starpu_mpi_wait_for_all` on a row leaves a synchronous send pending (`rows_wait_leaves_synchronous_send.sh`; new)
- **Steps.** Rank 0 posts `issend_detached` to rank 2, waits for all on the row of ranks 0 and 1, and refills its memory. Rank 2 receives up to 3 s later.
- **Got.** 222 for 111, and status 0.
- **Promise.** A9. starpu-mpi.md excuses only a send "whose other half follows the barrier", and rank 2 is not in that barrier.
- **Cause.** sender.cpp:77 counts any parked synchronous send as resting, and `Barriers::settle` ends whoever its peer is.
- **Rule.** Such a send may stay pending only if its receiver is a member of the barrier.

### 4. StarPU-MPI: `programs` 3 is not fixed for a wait on a wider communicator (`wider_wait_leaves_sends.sh`; new, the release hangs)
- **Steps.** StarPU-MPI starts on a part of the world. Rank 0 sends 78 MiB, all call `starpu_mpi_wait_for_all(MPI_COMM_WORLD)`, and rank 0 refills its memory.
- **Got.** 983 tiles have the later values, and the status is 0.
- **Promise.** A9; starpu-mpi.md: "Other sends hold the barrier until their receiver has room for them".
- **Cause.** calls.cpp:297-299, the path through `MPI_Barrier`, ignores `over_budget`.
- **Rule.** The members that are in the job settle among themselves first.

### 5. StarPU-MPI: a request lets go of its handle before `starpu_mpi_wait` (`request_frees_handle_before_wait.sh`; the release too)
- **Steps.** `starpu_mpi_isend`, insert a writing task, read the block, `starpu_mpi_wait`. An `irecv` does the same (one run).
- **Got.** The task has overwritten the block before the read. Debian's holds the handle until the wait. **Promise.** A9.
- **Cause.** transfers.cpp:23 releases at completion, also for the requests of calls.cpp:52. **Rule.** Release those in the wait or test.

## Failures that nobody hears (all in the release too)

### 6. `close` and `exit(0)` miss a failed `starpu::send` (`starpu_send_unheard_at_close.sh`)
The send has no callback, a task still has its handle, and its receiver has left. `close` returns no error, and the status is 0. So too with a
live receiver (one run). M14, M15, A8. adapters/include/landfall/adapters/starpu.hpp:71 only stores the failure, and that counts as heard. **Rule.** Use `keep_unheard` there.

### 7. A failed `async_receive` leaves status 0 (`awaited_receive_unheard_at_exit.sh`)
It fails with `too_large`, and the program calls `exit(0)` while the coroutine waits for a busy worker, or the `Pending` is not yet awaited. A plain callback
gives 79. interface.md#exiting-with-an-open-node lists both as unheard. ledger.cpp:114 gives a receive a tally of 0, so `keep_failure` makes no `Untold`.
**Rule.** Go by `must_be_heard`.

### 8. A drain succeeds over a `SendNode`'s failed send (`drain_misses_graphs_send.sh`)
The node has no successor, and the receiver leaves while the drain waits for that send. `close` does report it. M13; this confirms a lead of `programs`.
The drain completes in the same turn, before flow_graph.hpp's `put_failure` hands the failure back. **Rule.** The node holds drains until its callback has decided.

### 9. A `SendNode`'s send that is cancelled with an earlier one is reported by nothing (`graphs_send_cancelled_unheard.sh`)
Drain and close succeed, and the status is 0. M13; `programs` 5 for flow graphs. src/node/unawaited.cpp:58 and flow_graph.hpp:20 excuse every `cancelled`.

### 10. A dropped `Pending` with a wrapped callback hides failures (`wrapped_pending_hides_failures.sh`)
A send that is cancelled with an earlier one (ledger.cpp:97, unawaited.cpp:58), and a receive that failed before the drop (src/node/exit_turn.cpp:84).
Both drains succeed, and the status is 0. interface.md#coroutines.

### 11. StarPU-MPI: the shutdown drops a message that was never received (`shutdown_drops_early_message.sh`)
The program is faulty. Debian's fails the job with "did you forget to post a receive", and Landfall gives 0 in silence. A9.
calls.cpp:127 destroys `Receiver::early_` without a look. **Rule.** Fail, and name the sender and tag.

## Seen once, with no script
- Status 0 at `exit(0)` with one of these unheard: a drain's queued callback that has a receive's `too_large`; a subscription's queued `ended`
  with `invalid_argument`; a held `async_get` that failed; a held `async_send` that was cancelled with an earlier one.
- A dropped `Pending` of a drain swallows a receive's failure.
- A drain that reports the program's own cancel of a receive also uses up a later send's failure, without naming it.
- 3 on the world, if another thread of the receiver posts the receive. Debian's did not end on that program.

## Leads, not run
- A receive from several sources, or its placeholder, fails when a third rank is lost. A later receive from one source should then get its message.
- A post with `revoke_on_close` that has failed as in 1 should still revoke its channel at the close.
- A refused receive's message should go to a subscription on its tag.
- Clang and libomp, StarPU 1.4, MPICH, cut links, two nodes in one process, and the program's own SIGSEGV handlers.
