# Finds of `runtimes`

A model-made test of the changed adapters. Counts are runs that showed the bug: with the trigger, with `CONTROL=1`, and on the release c8457b1c. Headers are under adapters/include/landfall/adapters/detail.

## Wrong answers, all new, in programs that follow the release's manual and need no fault

### 1. OpenMP: a team that computes for over a second loses its callbacks to a thread outside the team
`openmp_busy_team_loses_callbacks.sh`. 3/3, 0/2, release 0/2.
- **Steps.** A team of four. Each of 20 callbacks adds to a `threadprivate` subtotal, and the last calls `finish`. Three of them compute for 2 s. Nothing waits.
- **Got.** `run` succeeds, and the subtotals make 3 of 20. **Promise.** "A `TeamQueue` runs each callback as an OpenMP task".
- **Cause.** openmp_team.hpp:249 takes a busy team for a stuck one. The stand-in has its own `threadprivate` data. (By reading, it also lacks `OMP_STACKSIZE`, and runs a `taskloop` alone.)
- **Rule.** While the region is open, let the dispatcher run overdue callbacks: it is thread 0 of the team, and idle.

### 2. OpenMP: after `finish`, two threads have the number 0 at once
`openmp_two_threads_numbered_zero.sh`. 3/3, 0/2, release 0/2.
- **Steps.** Tasks and callbacks use `scratch[omp_get_thread_num()]`. `finish` is called while tasks remain and blocks still land. Nothing waits.
- **Got.** 35 to 40 of 120 steps had their scratch space overwritten, and `run` succeeds. **Promise.** No wrong answer; openmp_team.hpp:7 says that threads with number 0 take turns.
- **Cause.** Once `dispatch` ends, thread 0 runs tasks in the barrier (openmp_team.hpp:94) without the turn, while `must_close_` (:230) lets the stand-in run callbacks at once.
- **Rule.** After `finish`, keep thread 0 out of the tasks while an own thread may run, or use own threads only while a member is in `block_on`, with the turn.

### 3. oneTBB: a spare thread shares index 0 with a callback that only waits for the program's own output thread
`onetbb_spare_shares_an_index.sh`. 3/3, 0/2, release 0/2.
- **Steps.** An arena of two. Callbacks use `scratch[current_thread_index()]`. Two wait 4 s on a `std::future` of a thread that sleeps, as in slow I/O. None waits for a callback.
- **Got.** Later callbacks overwrite the scratch space of the waiting one. The new manual mentions the index, but the program was right on the release and is now wrong in silence.
- **Cause.** onetbb_spares.hpp:74 looks at the sleep of threads in callbacks only, so a thread in I/O or on a timer does not count as working. :89 gives every spare index 0.

### 4. oneTBB: a callback starts inside one whose `parallel_for` has a part in slow I/O (another form of onetbb_callbacks_nest)
`onetbb_nests_in_a_slow_loop.sh`. 3/3, 0/2, release 0/2.
- **Steps.** As in 3, but one callback runs a `parallel_for` whose part on the other worker sleeps for 4 s.
- **Got.** Later callbacks run inside it, and overwrite its thread's scratch space. **Promise.** "No callback starts inside another" unless all wait and "no callback sleeps on a timer or a file".
- **Cause.** The worker that runs the loop's part is not in `threads_in_jobs` (onetbb_tasks.hpp:314), so onetbb_spares.hpp:74 ignores its sleep, and onetbb_tasks.hpp:281 nests.
- **Rule for 3 and 4.** Any thread of the arena that sleeps in another call than a futex is working. For other threads, at least state D or a read or write.

## Hangs

### 5. OpenMP with GCC: under `OrderedQueue`, a callback's task that waits for a block hangs for ever (new)
`openmp_ordered_task_hangs.sh`. 3/3, 0/2, release 0/2.
- **Steps.** `OrderedQueue` over a team of four. A callback with a capture makes a task and returns. The task calls `block_on`. Two workers are free, as the release's manual asks.
- **Got.** No further callback runs. By reading, the tasks of successive callbacks also no longer overlap. **Promise.** No operation hangs.
- **Cause.** include/landfall/function.hpp:39 puts a `taskgroup` round the call, so the job does not return and `OrderedQueue` starts no other.
- **Rule.** Put off the callback's destruction until its tasks end, and not its return.

### 6. StarPU-MPI: a full early budget is not noticed if any transfer waits for its handle (old, and not fixed in this form)
`swap_in_place.sh`. 3/3, 0/2, release 2/2.
- **Steps.** Default settings. Each of two ranks sends a tile of 40 MiB twice, posts receives into the same tile, and calls `starpu_data_unregister`. One further receive is ready, without which Debian's takes no early message.
- **Got.** A hang, with no message in 12 s. Debian's ends. **Promise.** starpu-mpi.md: "A rank notices that within about a second".
- **Cause.** deadlocks.cpp:58 needs `pending == resting`, but `Transfers::begin` (transfers.cpp:10) counts a transfer whose handle is not ready as pending and never as resting. Programs that insert tasks ahead have such transfers too.

### 7. StarPU-MPI: a start before `MPI_Comm_dup` on one rank and after it on the other ends in `MPI_ERR_INTERN` or hangs (another form of adapters 13)
`start_around_dup.sh`. 3/3, 0/2, release 2/2 (a hang). The manual states the limit, but the contract asks for a refusal with the cause. The `MPI_Iallgather` at joining.cpp:23 is on the program's communicator.

### 8. StarPU-MPI: `starpu_mpi_barrier` does not meet `MPI_Barrier` (old; it was a lead)
`mixed_barriers.sh`. 2/2, 0/1, release 1/1. A hang, where Debian's ends. calls.cpp:294.

## Other forms of bugs that are said to be fixed

### 9. OpenMP with GCC: captures are still freed under their tasks, if the post is in a file that is built without OpenMP (wrong answer)
`openmp_wrapped_captures.sh`. 2/2, 0/2, release 2/2.
- **Steps.** The program's communication layer takes a `std::function`, and is compiled without `-fopenmp`. The callback's task reads three captured numbers.
- **Got.** 0 of 100 tasks saw their captures, and `run` succeeds. **Promise.** "A task may use what its callback has captured".
- **Cause.** include/landfall/function.hpp:37 depends on the flags of the file that makes the `Function`. With mixed flags the template has two definitions: the bug went away when the OpenMP file also passed a `std::function` as a callback.
- **Rule.** Keep the job alive in the team's own code. That could mend 5 too.

### 10. oneTBB: waits in nodes with a priority still get no callback while any other thread computes
`onetbb_priority_node_beside_work.sh`. 2/2, 0/2 on free cores (on crowded ones the control shows 11), release 1/1.
- **Steps.** Both workers wait as in adapters 10. The main thread, outside the arena, computes until they are done.
- **Got.** No callback in 12 s. **Promise.** Every completion arrives. **Cause.** `any_works` at onetbb_spares.hpp:74 covers every thread of the process.

### 11. oneTBB: the same waits get no callback on a core that another process uses
`onetbb_priority_node_on_shared_cores.sh`. 2/2, 0/2. On the release this is adapters 10.
- **Got.** No callback in 12 s. The two spinning workers had 1 and 2 ticks after 11 s, since they yield.
- **Cause.** thread_states.hpp:37 needs 10 ticks to judge a thread, and onetbb_spares.hpp:64 needs three such surveys. At that rate it would take minutes.
