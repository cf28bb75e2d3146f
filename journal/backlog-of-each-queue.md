# A backlog for every queue

## The problem

Records are grouped only while the ready queue reports a backlog, and only the graph runner's own scheduler did. So the
published figures came from a path that no user got.

## What each queue can know

| Queue | Tried | Chosen |
|---|---|---|
| `ThreadPool` | Jobs pushed less jobs started. Just after a push that is never zero, so a ping-pong would have been paused | The same, but only while every worker is inside a job |
| oneTBB | Waiting callbacks. They go ahead of the arena's tasks, so a full arena shows none | The age of the enqueued task, which only a thread with no task of its own takes |
| OpenMP | Waiting callbacks, with the pool's fault | The time for which there have been any |
| StarPU | `starpu_task_nready` on the network thread. It takes a lock that workers hold | The same call as a transfer ends, at most every 50 us |

The rows under "Tried" were rejected on paper.

## What it costs

Thousands of messages a second, in three alternating runs on a quiet host of 32 cores. These cases keep a fixed number of
messages in flight, so any pause lowers their rate.

| | Before | With a backlog |
|---|---|---|
| `rate 1k` | 437, 474, 453 | 462, 525, 467 |
| `rate 50k-8-threads` | 380, 465, 372 | 375, 376, 429 |
| `rate 1k`, with four busy workers on four cores | 290, 269, 300 | 266, 233, 249 |
| `rate 1k` on oneTBB | 476, 444, 465 | 539, 460, 468 |
| `rate 1k` on OpenMP | 446, 392, 632 | 519, 483, 368 |
| `pingpong 4k`, us | 65, 64, 63 | 62, 74, 62 |

Only the third row moved beyond its noise. It loses the eighth of the time for which the control thread may pause.

## What it gains

Two ranks of four cores, at 10 Gbit/s, each run 60,000 tasks of about 100 us, and each task sends a record of 4 KiB. The
other column hides the same queue behind one that forwards only `push`. Seconds, on the same kind of host:

| | Hidden | Reported |
|---|---|---|
| `ThreadPool`, all tasks submitted at the start | 1.79, 1.74, 1.74 | 1.59, 1.57, 1.59 |
| oneTBB, 64 chains of tasks | 1.85, 1.79, 1.75 | 1.64, 1.66, 1.63 |

It made no clear difference to [StarPU's examples](starpu-mpi.md). OpenMP's gain was not measured.
