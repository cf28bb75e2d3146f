# Telling a slow host from a busy one

## The problem

A model-made trial slowed one of four hosts to a third of a core. The seismic job took 1.6 times as long, or 3.2 if that was the
hub, and the free spare stayed idle. `top` named the slowed rank in 5 of 6 samples, but in the healthy job it blamed the hub in
3 of 3. Waiting shows who holds the job up, and not why.

## The options

Only the chosen design was built. The others were rejected by argument.

| Evidence | Why not |
|---|---|
| Who is waited for, as `top` had it | The hub, above |
| The kernel's waits for a core, alone | It misses a slow clock, slow memory and stopped processes |
| A benchmark that the agent runs now and then | It competes with the job, so a busy host looks slow |
| Spent over expected time, alone | A hub's workers lose their core to its own transfers, and workers that outnumber the cores wait for each other |
| **The same, less the waits that the job can explain** | Chosen |

The excuse is an upper bound, and it is set against the median of the *plain* ratios. So every doubt counts for the host. The price
is that a job with more workers than cores misses a host that is only somewhat slow. Excusing the median host too would mend that,
but a nearly idle rank's waits can exceed all of its tasks' time, and the hub would be blamed again.

The reports go from a file to the agent to the supervisor, and not through the keeper. They are worth nothing after a minute, so they
need no log, and a new supervisor just takes 45 s to gather its own.

No evidence can tell a slow host from a rank whose estimates alone are wrong. So a move is an experiment, whose failure gives the
host back. A spare that is slow too looks the same, and the job then stays on it for an hour.

A move uses up a spare, and could so turn a later fault into the end of a job with no `--min-ranks`. That is why the slow host keeps its
agent, and is taken back as a last resort.

## Wrong guesses

- The first version excused only the threads of a rank's own process. A healthy host of one core, with two busy ranks, was then
  drained at 1.6 times the median (`pool/crowded_ranks_keep_their_host`). The agent now makes the same sum over its ranks.
- Two endless loops beside a rank were meant to leave it a third of its core. They shared a session, which the kernel weighs as one, so
  it kept half. It was found all the same.

## Measured

On a shared virtual machine, once each. `pool/slowed_replay` gives each of three hosts a core.

| What | Result |
|---|---|
| `note_work`, on one thread or on four | 23 ns |
| A review of 16,384 hosts, without their messages, once in 5 s | About 10 ms |
| The healthy job | `top` says that the hub "keeps pace, but has more work", and calls no rank slow in 15 samples |
| The hub gets a CPU quota of a third | Its tasks take 3.0 times as long, and it is left after 50 s |
| Neighbours take half of a rank's core | 1.9 times, and 54 s |
| One of 16 hosts on four cores is stopped two thirds of the time | 2.7 times, and 51 s |
| Those 16 hosts when healthy, in four reports each | 0.85 to 1.12 times the median, where 1.5 is slow |

The replay's tasks count only the time in which they have their core, so quotas, neighbours and stops lengthen them. A lower clock rate
does not, since they spin on the wall clock.

## The campaign

`pool/campaign` now leaves its slowed host to the job, has six drains besides, and fails if any other host is called slow. Both runs had
seed 1 and four cores, gave the right digest, and left the slowed host after about 52 s. The limit is 1.3.

| The cores | Calm | Stormy | Ratio |
|---|---|---|---|
| Shared with compilers, which had about 30% of them | 564 s | 764 s | **1.35, a failure** |
| The same, but the campaign in a cgroup of 64 times the weight | 560 s | 603 s | 1.08 |

The compilers' load changed from minute to minute. In the first storm, the 225 s after the last fault ran 13% slower than the calm run,
and its workers were pre-empted for 1.98 times their work, against 1.69. So the first ratio most likely shows the neighbours.

## The farm

`examples/farm.cpp` needed a request with a reply, and tasks in a trace. `call` is a send and a receive on a tag made from a number in
the request's header, so the protocol knows nothing of it. Its header is not part of `landfall.hpp`, where names as common as `call` and
`reply` could clash with a program's own. A label on `note_work` makes the slice, so a task needs only one call.
