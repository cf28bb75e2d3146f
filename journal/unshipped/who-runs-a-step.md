# Who runs a step

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

One control thread owned all messaging state. Every way around it had become a mechanism of its own:
an express lane for posters, a shared turn for idle workers, a watchdog and a stand-in for a slow
copy, and copiers for the ones after it. A message of the `cg` graph still cost 2.35 wake-ups.

Now one mutex guards the state, all I/O is a *step* outside it, and the runner decides only which
thread performs a step, and who sleeps where.

## What the runner's own work costs

A trace of system calls on `cg`, two ranks of four cores, on a busy virtual machine. Medians in us,
each with about 2 of tracing:

| Call | Takes | Made, for 6,000 messages |
|---|---|---|
| `sendmsg`, with the emulated link and the peer's wake-up | 55 | 7,500 |
| `recvmsg`, often with TCP's acknowledgement | 15 to 30 | 5,400 |
| Waking a worker | 28 | |
| `timerfd_settime` | **14 to 17** | 6,600 |
| A review of the threads' placement: four `pread`s and the process's clock | **about 50** | 2,100 |
| `epoll_ctl`, an empty `epoll_wait`, a signal mask | 2 to 4 | |

I had taken a timer to cost half a microsecond, which is true only of one that is not the next to
fire on its core. A deadline of 1 ms always is, and setting it leaves the virtual machine. So:

- The alarm is left alone while it is merely early. Only the progress thread puts it off, when it is
  awake anyway and the alarm is about to fire. A poster or a reading worker sets it only to bring it forward.
- Placement is reviewed every 2 ms only while tiles flow and a home could come of it, and otherwise every 20.

## Who reads

Seconds on 32 virtual cores, medians of three rounds, each of which ran every column once in a random
order. The host lost time to other tenants in some rounds, so compare within a row.

With the old limits on inline blocks and the old rule for confirmations:

| Graph | 78584e8 | The thread reads | Always a hand-off | From a load of 40% | Cooperating |
|---|---|---|---|---|---|
| `cg-8x4` | 2.49 | 2.38 | 2.19 | 2.33 | 2.03 |
| `multigrid-8x4` | 2.13 | 2.07 | 2.03 | 2.06 | 2.06 |
| `halo-8x4` | 1.40 | 1.40 | 1.38 | 1.37 | 1.31 |
| `sweep-8x4` | 1.43 | 1.46 | 1.50 | 1.48 | 1.45 |
| `cg-2x16` | 2.54 | 2.64 | 2.72 | 2.67 | **3.09** |

`cg` keeps its workers only about a third busy, so the threshold became 15%. With that, blocks of up to
256 KiB inline, the new rule for confirmations, and the changes above and to idle workers:

| Graph | 78584e8 | The thread reads | **Hand-off** | Also under a backlog, with no pauses | With no timer under 8 ms | Cooperating |
|---|---|---|---|---|---|---|
| `cg-8x4` | 2.61 | 2.42 | 2.33 | 2.20 | 2.12 | 2.07 |
| `multigrid-8x4` | 2.12 | 2.08 | 2.04 | 2.06 | 2.04 | 2.03 |
| `halo-8x4` | 1.45 | 1.40 | 1.29 | 1.30 | 1.33 | 1.27 |
| `sweep-8x4` | 1.48 | 1.43 | 1.37 | 1.41 | 1.39 | 1.39 |
| `cg-2x16` | 2.62 | 2.80 | 2.73 | 2.68 | 2.74 | 2.71 |

The hand-off gains 2 to 8% by itself, on ranks of either size, so the choice goes by load alone. The
column without timers breaks the contract. It bounds what any cleverer alarm could gain: some of `cg`,
and nothing else. The seismic graph is level, at 2.35 against 2.30 on 8x4 and 1.59 against 1.61 on 2x16.

`multigrid` sends four blocks of 256 KiB to a peer at once, and a share held two. In the one quiet round of a
third series, a share for four took it from 2.04 to 1.89 (78584e8: 2.14), and one for eight took `halo`
from 1.31 to 1.22 (1.43). Those runs also let an incast last 8 ms, which the final rule does not.

| Also tried | Result |
|---|---|
| Wake a worker with an empty job, and read while it wakes | A chain of records gained 11% on eight cores, and nothing on 32. `cg` and `multigrid` did not gain |
| Wake the progress thread as soon as a poster finds its link busy | `cg-2x16` lost up to 8% |
| Try the lock 1,000 times, not 100 | No change |
| Let workers put off the alarm too | No change |
| Skip the page table's check of a large inline block | No change |

**Missed.** A chain of records takes 1.23 s where it took 1.06, and `cg-2x16` is level where the prototype
gained 15%. On the chain the thread makes two more polling calls for each hop, and sets a timer for the delayed
confirmation; I did not separate these. On 2x16 a poster that finds the link busy has to wake the progress
thread, where the prototype's poster wrote the others' messages too.

## Streams and backlogs

A poster leaves a send to the progress thread from the third that follows within 4 us. At first any gap
ended a burst, and a stream's callbacks have many: on eight cores `rate` made 394,000 records a second, and
504,000 with no poster's write at all. A long burst now fades by halves, and the two are level.

`ThreadPool` first reported every queued job as its backlog. That was wrong twice:

- A burst of callbacks forbade borrowing for 2 s, and record p99 under tiles went from 200 us to 2,700.
  Placement now wants a backlog in four samples running.
- A stream of callbacks made the thread pause, and `rate` lost an eighth. Only submitted tasks count now.

With both mended, `rate` on two ranks of 3 cores is ahead: 422,000 against 350,000 with 1,000 in flight, and
366,000 against 345,000 with 50,000. On ranks of 12 cores, on a host that stole much of their time, it lost five
pairs of six, by 8 to 44%. `seismic-2x16` lost all three there. A lock holder whose virtual core is taken away
would explain both, but I have not shown it.

A queue that reports nothing is timed with an empty job. That sees a backlog only if the job waits
behind the tasks. With the benchmark's scheduler, which runs callbacks first, and its reports hidden, the
seismic graph took 2.84 s on 8x4 against 2.35. A worker there comes in about the time that a wake-up takes.
The process's CPU time would show the load, but also mistakes a spinning runtime for a busy one, and
pauses would slow its every hop. So such a scheduler has to report, and the C interface now lets it.

## A step that is held up

The health thread looks at the open claims on each of its ticks. It abandons a step that has been out
for 0.3 s, or for 10 ms if `/proc` shows its thread asleep. If that is the progress thread, a spare
takes its place for good. For the next 3 s it looks every millisecond, and the limit is 0.5 ms.

| Rule considered | Why not |
|---|---|
| One limit of 0.3 s | 200 slow pages would stop the node for a minute, and faults of 50 ms would never be noticed |
| One short limit | A thread that only lacks a core would be replaced again and again on a crowded host, by one that does no better |
| The first thread takes its role back | Two threads then sleep in one poller, and a wake-up cannot choose between them |

Even so each slow buffer cost 2 ms, and 9 under ThreadSanitizer on a crowded host. Retrying the suspect
copies last did not help, since most of the 200 were still unread in the stream. So for those 3 s every copy
goes to a spare thread.

While any abandoned step is out, no worker reads, so slow buffers hold one worker at most. The job that
reads says that it `sleeps`, since that is the one promise a queue gives that nothing waits behind a job.

A first version committed a step before it drained the inbox. A callback that had closed the node could
then be overtaken by the slow receive that it was meant to fail. Every holder now drains first.

## Idle workers

They keep the design of [idle-workers.md](../idle-workers.md), with two changes.

- Passing the lead took a mutex around two `epoll_ctl`s, and sixteen workers wake and fall asleep
  together. Now nobody waits for it: whoever finds it taken leaves a request for the holder.
- A sleeper that a signal handler had stopped still answered `wake` with true, so its job waited for
  the handler. The kernel does not say that a handler is about to run, short of a `signalfd` for each
  worker. So the progress thread looks for sleepers that stay woken over two of its ticks, and pushes an
  empty job, for which the scheduler wakes another.

## Not built

**Waking the worker on the reader's own core.** Linux wakes a thread on an idle core whenever the
last-level cache has one, and a plain queue's wake-up is not ours to make. The reader could only pass
for idle by being in `SCHED_IDLE`. It would then not run beside busy workers at all, so a second thread
would have to poll every millisecond to keep the contract.
