# One data path

**It was built, it gained on the solvers, and it failed its gate. So the old path ships.** The whole of it is commit
`dc9fa2f`, which is an ancestor of this one: `git worktree add ../steps dc9fa2f`.

## The problem

One control thread owns all messaging state, so each way around it became a protocol of its own. A message of `cg`
costs 2.35 wake-ups and 9 system calls. Copies and checksums hardly count.

## The design

One lock guards the state. Every system call, checksum, copy and push is a *step* that any thread claims, performs
outside the lock, and commits. A sender writes its own message, a worker may read, and blocks of up to 256 KiB go inline.
The parts have their own entries, with what each gained by itself: [who runs a step](who-runs-a-step.md),
[writing](writing-in-steps.md), [receiving](receiving-in-steps.md), [inline blocks](inline-blocks.md),
[confirmations](delayed-confirmations.md) and [the simulator](simulating-steps.md). Streaming tiles under credit
[lost as a prototype](credit-or-pulling.md).

The engine was converted in place, one kind of I/O at a time, and worked after each change.

## The gate

It had to take 10% off the four solvers, lose nothing else beyond the spread of the runs, and be no less safe. These are three
alternating runs of `ce61d74` on one quiet host of 32 cores, with a plain queue. Seconds unless stated.

| Case | `78584e8` | Steps | Best peer | Floor |
|---|---|---|---|---|
| `halo-8x4` | 1.46, 1.50, 1.45 | 1.35, 1.24, 1.23 | 1.39 | 1.07 |
| `sweep-8x4` | 1.49, 1.46, 1.45 | 1.37, 1.37, 1.33 | 1.44 | 1.14 |
| `multigrid-8x4` | 2.12, 2.09, 2.10 | 1.84, 1.83, 1.90 | 1.73 | 1.20 |
| `cg-8x4` | 2.38, 2.45, 2.46 | 2.16, 2.14, 2.12 | 2.05 | 1.34 |
| `shuffle-8x4` | 2.60, 2.73, 2.55 | 2.35, 2.26, 2.16 | 1.91 | 1.39 |
| `seismic-8x4` | 2.30, 2.32, 2.30 | 2.34, 2.35, 2.32 | | |
| `depth-8x4` | 1.59, 1.61, 1.60 | 1.63, 1.61, 1.60 | 1.70 | |
| `link-in-8x4` | 1.74, 1.76, 1.77 | 1.76, 1.76, 1.79 | 1.93 | 1.66 |
| `busy-sink` | 3.07, 3.00, 3.07 | 3.04, 3.09, 3.05 | 2.88 | 2.42 |
| `incast-7` | 1.41, 1.42, 1.33 | 1.34, 1.35, 1.34 | 1.45 | 1.22 |
| `ranked-fan-out-paths` | 0.77, 0.79, 0.79 | 0.75, 0.76, 0.75 | 0.74 | 0.58 |
| `tiles 8x10g`, p99 in us | 551, 597, 379 | 469, 328, 257 | | 115 |
| `tiles 1x10g-16-busy` | 826, 1,154, 1,490 | 1,549, 1,811, 1,260 | | 126 |
| `rate 1k`, thousands a second | 587, 523, 479 | 477, 498, 380 | 795 | |

The solvers' medians gain 11.5% on average. With a cooperating queue `cg` took 1.94 and `multigrid` 1.79.

### The rows that fail

| Case | `78584e8` | Steps | First suspect, not tested |
|---|---|---|---|
| `seismic-2x16` | 1.53, 1.50, 1.54 | 1.55, **1.86, 1.76** | The new rules that end a borrowed core's loan for 2 s, since it is level in some runs |
| `ranked-fan-out-flows` | 0.72, 0.77, 0.68 | **0.85, 0.86, 0.86** | [Counting flows at the sender](counting-flows.md), which is a change of its own |
| `rate 50k-8-threads` | 490, 397, 383 | **357, 366, 332** | The sender's thread is saturated |
| `tiles 8x10g-200k`, p99 in us | 257, 230, 273 at 8.5 Gbit/s | **356, 404, 429** at 9.0 | Inline blocks, before the incast is noticed |
| `early 32k`, MiB | 25.9, 25.9, 25.9 | **26.2, 27.1, 27.3** | Early inline blocks are held |

It is also less safe in these ways:

- `DenseStart.OnTwoCoresLosesNobody` fails. It lost healthy peers at first, and now a message takes over 60 s.
  Link steps may starve behind handshakes.
- To stop those losses, errors among starved hosts were allowed about 90 s. That breaks the 10 s.
- [Four tests are weaker](audit-of-steps.md), and a dozen failed under the sanitizers on a crowded host, for causes
  that were not proved.
- Running out of memory in a poster's own turn ends the process.

In one way it is safer. With faults of single connections, 191 of 100,000 simulated schedules fail, against 1,263.

It is no simpler either. `src/protocol` and `src/net` grew from 17,060 lines to over 19,000, where the aim was 15,000.
The express lane, the watchdog and the copiers went, but steps that can be abandoned, the hand-off and a client
interface for each module cost more.

## What I got wrong

- I let other work land on top of the new path: [one stall deadline](one-stall-deadline.md), faults of single connections in the
  simulator and in chaos, the mended borrowing of cores, flow counting and trimming of the pool. None of them needs steps,
  but they could not be taken apart again in time, so they are held back with it. The gate's losses cannot be assigned
  to one change for the same reason.
- I ran the whole gate only once, at the end. Its no-loss rows should have run from the first commit of the conversion.

## Next

Port the stall deadline's tests and the faults of single connections to the shipped path, since they mend hangs. Then bisect
the five rows and the dense start on the branch, beginning with `seismic-2x16`.
