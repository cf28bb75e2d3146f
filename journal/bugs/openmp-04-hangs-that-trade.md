# OpenMP faults whose fixes break other programs

**Found** by model-made tests of [echoes](../finds/echoes.md), [graphs](../finds/graphs.md) and [kernels](../finds/kernels.md), and by
a model's reading.

**Cause.** Thread 0 has the only free thread number. It can run tasks or callbacks, and cannot know which the team needs before it
has entered the program's code.

**Attempts.** Each is a patch against 939509be, and each result is of one run. None was shipped.

| Patch | Mends | Breaks |
|---|---|---|
| [The dispatcher queues itself behind the ready tasks](../patches/openmp-dispatcher-steps-aside.patch) | `echoes/sibling_of_a_waiting_task_hangs`, `graphs/detached_task_beside_block_on_hangs`. The 28 older OpenMP scripts still hold | `teams/slow_wait_under_a_lock_hangs`: a slow peer hangs a program that is right with a fast one |
| [It stays until late callbacks' tasks have ended](../patches/openmp-dispatcher-lingers.patch) | `teams/late_callbacks_nested_wait_hangs`, under GCC | A late callback whose tasks need every thread. Its script is in the patch |
| [Thread 0 takes no overdue callback](../patches/openmp-no-overdue-callbacks.patch) | `kernels/thread_zero_loses_subtotals` | `echoes/future_of_a_callbacks_task_hangs`, and `adapters/openmp_priority_ignored`, where a lost peer's error takes 14.8 s |

Release 0.4 hangs in all five programs of the first two rows. `adapters/openmp_lone_thread_waits`
[has no safe rescue](../hangs-left-in-the-adapters.md): its only thread number is in use.

**A wrong guess.** That one round of the nested wait always hangs. On crowded cores, 1 run of 20 did not end as a known issue, and its
output was not kept. By reading, a runner that starts before `finish` can take the late callback as an early one. The script now has
four rounds. The same race could fail the second patch's script, so that is not in the suite.
