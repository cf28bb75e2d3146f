# Finds of `clients`

A model-made list. Each `NAME.sh PREFIX` exits 1 when the bug shows, and 0 with `CONTROL=1`. All use the unchanged release build, as separate
processes, with no injected fault. Each showed in 4 of 4 runs and in 0 of 4 controls, on three shared cores, in 15 s at most.
The runtimes are oneTBB 2021.8, GCC 12 and StarPU-MPI 1.3.10. Causes were read from the code, and no rule was tried with a patch.
Adapters' paths are under `adapters/include/landfall/adapters/` or `adapters/starpu_mpi/`.

## Wrong answers

### 1. Reductions and multicasts that two threads post on one tag are mixed (`reductions_mix.sh`, `multicasts_mix.sh`)
Promises L5, L6, T1; collectives.md: "Any thread may post one", and they "match in the order of posting".
- **Steps.** Six ranks. The owner keeps two `reduce`s pending on one tag, and each callback posts the next, on a pool of two.
  Each contributor posts from one thread. The control posts under a lock. The bug needs two cores to show.
- **Got.** All succeed, but 14 to 22 of 20,000 results hold some ranks' contribution N and other ranks' N+1. No order of the owner's
  posts gives that. In 22 to 32 of 20,000 multicasts, two receivers got different tiles.
- **Cause.** src/collectives/tile_sum.cpp:130 and multicast.cpp:97 post one receive for each rank, under the operation's own lock only. Two such loops interleave.
- **Rule.** An operation's first receives take their places on the tag in one step. A `Registry::Turn` that lasts until the end would
  make a late receiver hold up the others' next multicast, so it must cover `begin` only.

### 2. oneTBB: callbacks start inside each other (`onetbb_callbacks_nest.sh`)
schedulers.md: "A thread that is inside a callback starts no other, even while it waits in oneTBB".
- **Steps.** Each callback copies its block to a buffer of its thread's, and sums that with `arena.execute([&] { parallel_for(...); })`.
- **Got.** 197 to 199 of 200 callbacks began inside another, and as many sums are wrong. A callback that waits for a flow graph of
  its own does the same (one run). The control's bare `parallel_for` never nests.
- **Cause.** detail/onetbb_tasks.hpp:182 does not ask whether the thread is in a runner. It relies on oneTBB taking no prioritised task
  inside another (:3-5), which evidently does not hold inside `task_arena::execute` or `graph::wait_for_all`.
- **Rule.** A runner that finds another on its stack leaves the jobs to other threads. A plain thread-local flag would break `suspend`.

### 3. OpenMP: a callback's tasks read its captures after they are gone (`openmp_task_outlives_captures.sh`)
Promises A4, A5; openmp.hpp: a callback "may create further tasks".
- **Steps.** A team of three. The callback is `[tag](Completion) {`, `#pragma omp task`, `use(tag); }`. The control adds a `taskwait`.
- **Got.** `run` succeeds, and 1 to 4 of 100 blocks were used exactly once.
- **Cause.** GCC's task reaches a capture through the closure's address. src/protocol/base/operation.cpp:116-121 keeps the closure on
  the stack until the callback returns, and detail/openmp_team.hpp:124 does not wait for its tasks.
  So this is partly GCC's doing: Clang 14, an explicit `firstprivate(tag)` and a team of one all pass (one run each). schedulers.md has no warning.
- **Rule.** A callback's closure lasts until its tasks have ended. A `taskgroup` round `job->run()` comes too late for that.
  At the least, the manual must tell programs to name every capture in `firstprivate`.

### 4. StarPU-MPI: live twin communicators are refused only after wrong data is delivered (`live_twins_swap.sh`)
Promise A11; design.md: "refused ... before a task runs on wrong data". This is a sibling of `adapters` 2, in which nothing is freed.
- **Steps.** Rank 0 sends 111 on the world, and a second later 222 on a copy of it, with the same tag. Rank 1 receives on the copy first.
- **Got.** 111. The refusal comes a second later. StarPU-MPI gives 222.
- **Cause.** communicators.cpp:80 fires only when one rank has used both. Numbering each rank's uses, as `adapters` 2 proposes, would not help: both are first uses.
- **Rule.** Both ends must name a communicator alike, such as by a number that it gets when it is made.

## Failures that nobody hears

### 5. A `SendNode` with no successor swallows its failures (`flow_sink_hides_failure.sh`)
Promises M13, M14; design.md: "No failure goes unheard".
- **Steps.** A graph ends in a `SendNode`, and its send fails with `too_large`. The program waits for the graph, drains and closes.
- **Got.** Both succeed. The control's send with no callback fails the drain.
- **Cause.** flow_graph.hpp:21 ignores the result of `try_put`, and the ledger counts any callback as a report. `core` 7 is the same in `Pending`.
- **Rule.** A failure that no successor takes goes back to the ledger as unheard. One call could serve both.

### 6. `close` does not return the failure of a collective with no callback (`collective_failure_unheard.sh`)
design.md: "No failure goes unheard". M14 names only sends. `public` 6 is the same for a save.
- **Steps.** `contribute` or `multicast` with no callback, to a rank that has left. Then `close`, with no drain.
- **Got.** No error. The control's plain send is returned.
- **Cause.** src/node/channel.cpp:145 and src/protocol/base/ledger.cpp:101-104 keep it for a drain only.
- **Rule.** A hold's failure goes through `note_failure`, as a send's does. That mends 7 too, if the hold knows its channel.

## Minor

### 7. A collective of an old view fails a drain in the next (`old_view_fails_drain.sh`)
Promise V3; views.md: the old view's failures "count as reported, even without a callback".
- **Steps.** A `contribute` with no callback is pending when view 1 ends. In view 2 a barrier succeeds, and the rank drains.
- **Got.** "view 1 is over", although view 2 is healthy. The control's send is excused.
- **Cause.** ledger.cpp:101-104 lacks the check of the view at :81.

### 8. StarPU-MPI: a barrier on an inter-communicator does not wait (`barrier_between_groups.sh`)
Promises A9, L1. This confirms a lead of `adapters`, and has the cause and the rule of its find 1 (communicators.cpp:95).
Rank 0 leaves the barrier before rank 1 has entered, and the job exits with 0.

### 9. `all_gather` does not compare types (`gather_other_types.sh`)
Promise L11. One rank passes floats and the other ints. It succeeds, and a 2 arrives as 2.8e-45. The control's allreduce is refused.
src/collectives/collectives.cpp:160 sets only the element's size. **Rule.** The typed call passes its type's identity, which is compared where both sides have one.

### 10. StarPU-MPI: `MPI_Get_count` gives 0 in silence (`status_has_no_count.sh`)
design.md: "Others' programs get the same answer". The manual does say that a status has no count. StarPU-MPI gives 1, and both jobs exit with 0.
calls.cpp:254 leaves it zero. **Rule.** Set it with `MPI_Status_set_elements_x`.

## What held

- `mixed_load.cpp` (`mixed_load.sh`): random collectives of all six kinds, and gets with cancels and republishing, checked byte for byte.
  About 85 jobs of 2 to 70 ranks, of which 28 had a rank killed or stopped, 4 had pauses, 4 had 1,272 connections reset and 2 had 1% loss.
  Also with no early budget, with 32 sockets, and on oneTBB, OpenMP and a queue that shuffles its jobs. 300 more jobs closed straight after one round.
- Three jobs got blocks through 24 restarts of their owners: about 95,000 gets, none wrong or old.
- Eight random StarPU graphs of about 3,000 tasks, on the adapter and on StarPU-MPI, with budgets of 64 and 2 MiB.
- 16 more StarPU-MPI programs ended as on MPI. Coroutines and ping-pongs ran on three queues, in 12 jobs.
- A get after a withdraw that was announced outside Landfall never gave old bytes (about 5,100 gets).
- Calls on a revoked channel or a closed node each failed once, but for a `get_all` of no blocks, which succeeds.

## Leads, not run

- The C interface was read, and not run. It shares the code of 1, 6 and 7.
- In 2, callbacks that hold a lock should deadlock, and `isolate` may not protect a task that calls `execute` inside it.
- A `ReceiveNode` with no successor, a successor that rejects, and a cancelled graph should all lose failures as in 5.
- A `contribute` whose send is refused at the limit of operations revokes only once a worker runs. The next could take its place meanwhile (as `core` 6).
- `starpu::send` runs its callback before it releases the handle, so a callback that unregisters it should hang. Only the receive's comment says so.
- StarPU 1.4, cut links under StarPU-MPI, and messages of over 2 GiB were not tried.
