# Finds of `programs`

A model-made test of programs that follow the manual. Each script showed its bug in every run (2 or 3), also six at once on three cores,
and held in every control. "New" means that it holds on c8457b1c. Causes were read from the code, and no rule was tried.
openmp_team.hpp is in adapters/include/landfall/adapters/detail, and StarPU-MPI's files are in adapters/starpu_mpi.

## 1. StarPU-MPI: after `MPI_Comm_create_group`, later communicators hang or swap messages (new)
`create_group_crosses_messages.sh`, `create_group_then_dup_hangs.sh`.
- **Steps.** Ranks 1 and 2 of three make a pair that StarPU never sees. All then copy the world, and rank 0 sends to rank 1 on the copy.
- **Got.** A hang, where Debian's build is right. With a copy for each of two solves, the first receives the second's message.
  Debian's does not run that second program, so it is compared with the release only.
- **Promise.** A9; starpu-mpi.md: "A message never crosses between communicators".
- **Cause.** Open MPI 4.1 runs attributes' copy functions in `MPI_Comm_create_group` (checked with plain MPI). So names.cpp:26 advances the
  parent's count on the group's members only.
- **Rule.** The copy function does nothing while `depth > 0`, since that call names its own child.

## 2. OpenMP: one callback on thread 0 shuts out the whole team (new; GCC and Clang)
`openmp_thread_zero_loses_subtotals.sh`, `openmp_future_on_thread_zero_hangs.sh`, `openmp_thread_zero_starves_workers.sh`.
- **Steps.** A team of four. Three callbacks compute for 3 s, so a fourth goes to thread 0. The three workers then become idle.
- **Got.** If the fourth is in `block_on`, later callbacks run outside the team: `threadprivate` subtotals make 0 of 8, and `run` succeeds.
  If it waits on a `std::future`, it hangs. If it only computes, no other callback runs, and a peer's crash is unheard after 13 s.
- **Promise.** A4, B3, T3; schedulers.md has the queue's own thread run callbacks "while every worker is in `block_on`". It forbids the future on
  thread 0, but a program cannot choose its thread, and the upgrade steps omit it.
- **Cause.** openmp_team.hpp:179 runs the job on the only thread that makes runners, and :159 counts its wait as that of all workers.
- **Rule.** While thread 0 is in a job, a runner that finds no job stays and dispatches in its place.

## 3. StarPU-MPI: `starpu_mpi_wait_for_all` returns before parked sends have read their memory (new; the release hangs)
`wait_for_all_leaves_sends.sh`.
- **Steps.** Rank 0 posts 5,000 detached sends of 16 KiB, both ranks wait for all, and rank 0 refills its memory. Rank 1 then receives.
- **Got.** 983 tiles have the later values, and the status is 0. Debian's is right.
- **Promise.** A9. The manual lets a transfer stay pending at a barrier, and the program does not acquire its handles before it writes.
- **Cause.** sender.cpp:77 counts a send that waits for the budget as resting, so transfers.cpp:71 lets the barrier end.
- **Rule.** Such a send holds the barrier, and the budget is raised.

## 4. OpenMP under GCC: the `taskgroup` round a callback holds its worker (new)
`openmp_detached_tasks_hang.sh`, `openmp_wait_stalls_a_second.sh`.
- Eight callbacks with captures each make a `detach` task, which a receive's callback fulfils. A team of four hangs, though no code waits. Clang holds.
- On a team of three, one task in `block_on` takes a second if the other worker made it. Ten such regions took 10.5 s, and 0.2 s on the release.
- **Promise.** A4. The upgrade step covers only a task that waits for its own callback. The manual does not offer `detach`.
- **Cause.** include/landfall/function.hpp:39. A thread in that wait runs no callback, and does not count as waiting.
- **Rule.** Put off the closure's destruction, and not the callback's return.

## 5. A dropped `Pending` still hides failures (the release too)
Promise M13; interface.md: "Unless you cancelled it, its failure is reported as if it had no callback".
- `dropped_send_cancelled_unheard.sh`. The program cancels an earlier send, and the dropped one goes with it. Drain and close succeed, and the
  status is 0. src/protocol/base/ledger.cpp:92 and src/node/unawaited.cpp:49, :63 excuse every `cancelled`.
- `drain_misses_dropped_copy.sh`, `drain_misses_dropped_allreduce.sh`. The drain succeeds after a failed `send_copy`, and after 167 to 613 of
  20,000 failed allreduces. include/landfall/coroutine.hpp:52 holds drains only for an operation with an id, and src/node/channel.cpp:157
  lets them go before the callback.

## 6. StarPU-MPI: a full early budget hangs a pair's barrier while an unrelated rank is in MPI (the release too)
`full_budget_in_a_pairs_barrier.sh`. Debian's is right.
- **Promise.** starpu-mpi.md: a rank notices if "all the ranks that it waits for" are in StarPU's waits.
- **Cause.** deadlocks.cpp:66 has any barrier wait for the whole job. **Rule.** It waits for its own members.

## What held
- Eleven programs from the release's examples, README and C manual build and run. The ten that were run on both builds give the same
  output, tomography through two kills too.
- 50 jobs of a checked load of collectives, sums, multicasts, gets and coroutines on five queues: 15 plain, 15 with a kill, 10 with a pause of
  3 s, 5 with a long stop, and 5 with `ss -K`, whose effect was not confirmed.
- 27 of 30 small StarPU-MPI programs. The other three are above.

## Leads, not run
- A drain that is posted before a `SendNode` with no successor fails should succeed, as in 5.
- oneTBB: a callback with over 1 MiB of frames on a suspend's stack may pass for a new stack, and let another nest (detail/stack.hpp).
- StarPU 1.4, MPICH, cut links, and C beyond the manual's program.
