# Where a solver's step waits

`cg-8x4` takes 2.19 s over a floor of 1.35, and `multigrid-8x4` 2.0 over 1.22. Figures are from a quiet virtual machine with 32 EPYC
cores and Linux 6.18. [The scripts](patches/hop-traces.patch) walk back from the last task through whichever input came last.

## The critical path

Microseconds in one iteration or cycle, and the median of one such item in brackets.

| | `cg` | Its workers pinned | `multigrid` | Pinned |
|---|---|---|---|---|
| Work | 1,539 | 1,551 | 8,394 | 8,613 |
| Tasks that were pre-empted | 211 | 109 | 1,887 | 1,280 |
| Ready, and waiting for a worker | 520 (54) | 336 | 2,318 (71) | 800 |
| Hops of up to 4 KB | 935 (227) | 972 | 1,260 (250) | 1,242 |
| Hops of 12 or 16 KB | 1,112 (**1,141**) | 1,124 | 744 (332) | 935 |
| Hops of 64 and 256 KiB, most of it the link | | | 4,968 | 6,662 |
| All | 4,335 | 4,110 | 19,703 | 19,656 |

In an iteration of `cg`, a rank sends 18 messages in 510 us of `sendmsg`, and writes 12 confirmations in 240 us. It makes 23 reads in 260 us, and 21 wake-ups
of workers in 580. The control thread wakes 13 times, 8 of them only to offer a turn. All of that is a tenth of the rank's CPU time.

The roofline is five hops of about 100 us, and 150 us for the root's seven sends, twice: 2.3 ms with the work, which is below the floor's 2.7.
So the loss is not cost but stalls. The hop of 12 KB that counts is the slowest of some 130, and it lasts one task. My reading is that the
control thread was woken while all four workers were posting, and then stays behind one of them though another core falls idle.
No trace of the scheduler proves it.

## Switches

Each was set at random over 68 and 80 short runs. Per cent of the run time, with standard errors of 0.7 and 0.3:

| | `cg` | `multigrid` |
|---|---|---|
| Workers pinned, which a library cannot do | **-13.1** | -2.5 |
| **Every confirmation may wait for a ride** | -0.2 | +2.9 |
| It may wait 4 ms | +0.6 | +1.4 |
| No hand-offs | +1.0 | +2.7 |
| An empty job wakes a worker before the control thread reads | -2.4 | +0.5 |
| A slice of 500 us for the control thread, not 100 | +4.6 | +1.0 |
| No limit on the share | | -2.2 |
| No samples of thread usage; no reading of the poster's CPU clock; no tail probes; no quick acknowledgements; deeper sockets | Within 0.7 | Within 0.7 |

So confirmations that ride gain nothing here, though they are two fifths of the packets. They are written after the completion is pushed, on a core
that has nothing else to do. On a chain of records, both always and never waiting were 9 to 11% slower than the present rule, and the samples of thread
usage cost 2%. Where each packet is dear, as in a tunnel, the answer may differ.

## Fewer wake-ups of the control thread

A second series had 108 runs of `cg`, 94 of `multigrid`, 30 of `halo` and 26 of `sweep`. Standard errors are 0.6, 0.2, 0.6 and 0.3.

| Per cent | `cg` | `multigrid` | `halo` | `sweep` |
|---|---|---|---|---|
| **A worker looks at the sockets again before it gives the engine back** (kept) | -3.3 | -1.3 | -0.6 | -1.0 |
| **The read buffer begins at a cache line** (kept) | -1.1 | | | -0.1 |
| A post that misses the lane queues a turn's job (kept later) | -1.9 | 0.0 | 0.0 | -0.2 |
| A poster queues that job if the sockets have events | -1.0 | -1.2 | -0.3 | +1.0 |
| Nine turns on a worker, not three | -1.1 | -1.2 | +1.4 | +0.9 |
| In place of a hand-off, an empty job, and the control thread reads | -2.9 | | | |
| An invited share of up to 2 MiB, not 1 | | -2.4 | | |
| `SO_RCVLOWAT` until most of a block is there | | +0.4 | -0.4 | |
| An offer lasts 0.2 ms, not 0.8 | +0.9 | +1.4 | | |
| A poster reads its CPU clock at every post | +1.0 | +0.2 | | |

In traces, nearly half of all hand-offs had ended by waking the control thread for bytes that came during the turn.

## What to try next

- **The share of 2 MiB,** which is one constant in `Invitations`. It was not run beside records or a shallow port.
- **Choosing between a hand-off and an empty job** by whether a worker is idle. The job lost on `multigrid` and `halo` on a noisy host.
- **A trace of the scheduler** for the hop of 12 KB. It and the stacking of workers are most of what is left.
