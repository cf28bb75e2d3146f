# Takeovers, drains, shards and urgent channels on separate machines

## The questions

On one host, ranks in namespaces share a kernel, a clock and a disk, and a lost host is only a detached link.

1. Does the main job give its digest when the keeper's machine is really destroyed, another is drained and destroyed, and two are added? How long does each stall it?
2. Does an urgent channel shorten a record's tail when the two ends have separate kernels, and a hop takes a millisecond?
3. Do shards gain there? The machines have at most 8 cores, so shards are forced.

Twelve machines are the fewest for the first: 8 ranks, 2 spares and 2 to add. One has 8 cores, for the third question, and the others 4.

## The answers

These are of aa3d7113, on virtual machines whose traffic goes through a tunnel on their own cores. Speeds vary between runs and machines.

### The pool

A seismic graph of 3 million tasks, with an agent started on each machine and a checkpoint every 10 s. Each ran once.

| Run | Seconds | Digest | Every remaining agent's status |
|---|---|---|---|
| Calm, on 8 ranks | 95.0 | `fd7a29fb6ea3bf7c` | 0 |
| With the events below, ending on 10 ranks | 105.2 | The same | 0 |

| Event | What followed |
|---|---|
| The machine of the keeper and rank 0 is destroyed | A spare's agent took over after 2.8 s. Work resumed after 11.1 s, of which 7.6 were the ranks' timeout |
| SIGTERM to an agent | Its machine could be switched off after 4.7 s, and was later destroyed. The job stood still for 1.0 s |
| Agents start on two machines that the hosts file lacks | Their ranks joined after 7 s. The job stood still for 1.2 s |

Two things to mend: ranks log a planned departure as a lost rank, and the view's end is explained as "the keeper has heard of its end", even when nobody has ended.

### Urgent channels and shards

Three alternating runs each, in the order taken.

| | With | Without |
|---|---|---|
| Urgent channel, `seismic-8x4-urgent`: an urgent record's p99, ms | 8.8, 9.4, 8.3 | 8.7, 8.5, 13.9 |
| Its run time, s | 5.3, 6.0, 5.4 | 5.1, 5.2, 7.0 |
| Urgent channel under tiles, all cores busy: p99, ms | 15, 17, 17 | 19, 51, 24 |
| The tiles' goodput, Gbit/s | 1.5, 1.2, 1.5 | 1.3, 1.7, 1.8 |
| Two shards on 8 cores, 7 neighbours, tasks of 50 us: thousands of records a second | 52, 52, 51 | 54, 56, 57 |

- **An urgent channel gains nothing in the graph here,** and perhaps a third under tiles, at a lower goodput. Every packet waits for the tunnel's own process, which competes
  with the workers, and the clocks agree only within 1 to 3 ms. So these machines cannot show a tail of 0.4 ms.
- **Forced shards lose 7%.** One thread carries 55,000 records a second with ease, so the limit lies elsewhere, probably in the tunnel. That is why an engine splits only under overload.

## The next question: 4,096 ranks

One host can start 4,096 ranks, but loses some as soon as they all wait for each other. So it cannot say whether the main job runs on that many, and outlives
the loss of the keeper's machine, a drain and an addition there. 128 machines of 4 cores hold 32 ranks each, which is 8 on a core and 500 MB a rank: fewer would repeat
the one host's crowding. Three more are spares, and one is added. The graph has 10 million tasks, and its tiles are shrunk to fit.
