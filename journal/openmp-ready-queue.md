# OpenMP as a plain ready queue

## The problem

The adapter tied each operation to a detached task, so that a `depend` clause could wait for a block. Both
runtimes have faults around such tasks, and the adapter worked around them by interposing 13 of their entry
points. Five known issues were left. Then Clang 19 began to call an entry point that the adapter did not know, and
consumers ran before their blocks had arrived. Any later compiler could do the same.

## Options

| Design | Verdict |
|---|---|
| Interpose the new entry point too | It mends one compiler, and the next wrong answer is again silent |
| The program opens a region, and its `single` thread makes each job a task | The first prototype. A `cancel` of the region or of a group around it drops callbacks, so `OMP_CANCELLATION` had to be refused. No callback ran outside the region, so `block_on` hung there |
| The queue keeps a team of its own for life | Not built. libomp 14 spins for as long as a region that has had tasks is open, also while the program runs its own loops |
| **The queue opens the region, on the caller's thread** | Chosen. The program has no code directly inside the region and no group around the queue's tasks, so no cancel can reach them. A thread of the queue's own runs callbacks between regions |

The team has `omp_get_max_threads()` threads, of which one mostly sleeps. One more would use every core. But
that thread runs tasks at the closing barrier, with a number that overflows arrays sized by `omp_get_max_threads()`.
So the larger team is the program's choice.

## A wrong guess

The prototype took it for granted that another thread runs a task while its creator sleeps. It passed 60 runs of 60
on libgomp 12 and libomp 14. OpenMP promises no such thing, and newer versions of libomp let their threads sleep
under `OMP_WAIT_POLICY=passive`. The dispatcher now creates another task after 1 ms, and then at growing intervals,
for as long as jobs wait and its earlier tasks have not started.

| `tests/adapters/openmp_test.cpp`, passive, on 4 shared cores | Runs that passed |
|---|---|
| GCC 12.2, GCC 16.2, Clang 14, Clang 19 and Clang 23 | 20 of 20 each |
| Clang 23 without that second task | 0 of 20: all hung |

## What it costs

`depend` can no longer wait for a block, and one thread of the team computes nothing. The adapter shrank from
about 1,000 lines to about 300.
