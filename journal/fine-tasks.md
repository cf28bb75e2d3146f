# Fine tasks: what a sleeping design pays

The target is tasks half as long as the best peer needs. That peer is UCX with a core of each rank given
to spinning.

## The limit

A profile of one rank of `fine 8x4`, with tasks of 64 us and an efficiency of 53%, in CPU-ms:

| Tasks | Sending, by the control thread and by workers | Receiving | Wake-ups, context switches and interrupts | The engine itself |
|---|---|---|---|---|
| 800 | 157 | 32 | 149 | 56 |

Each step sends small packets to two neighbours whose threads are asleep. On a virtual machine a
wake-up costs its sender 10 to 25 us, and the sleeper as much again before it runs. A spinning peer
pays neither. With one task for each core (`8x4-narrow`) nothing hides that wait, and a scheduler trace
showed a second cost: the control thread stayed on one core and took about 40% of it, so the task on
that core set the pace of every step.

## Designs

The task length at 50% efficiency, in us, in three alternating rounds. The host was disturbed during
the second round of `8x4` and `2x16`, and one round of `8x4-narrow` gave no figure for the last two rows.

| Design | `8x4` | `8x4-narrow` | `2x16` |
|---|---|---|---|
| A pause by the count of waiting tasks (`e1c5389`) | 76, 89, 80 | 558, 349, 371 | 84, 83, 81 |
| **A pause that follows their length**, and tasks kept off disturbed cores | 65, 175, 62 | 314, 310, 296 | 53, 118, 50 |
| That, with [workers at nice 19](patches/nice-workers.patch) | 57, 100, 59 | 238, 191, 188 | 53, 49, 52 |
| That, with [workers that spin for 200 us](patches/lingering-workers.patch) | 48, 54, 47 | 205, 182 | 45, 42, 43 |
| Spinning UCX | 38, 42, 46 | 73, 67 | 72, 68, 73 |

- **The pause** was 150 us or more whenever one task waited for each worker, which is longer than such
  tasks last. It now shrinks by an eighth when the workers run dry during it, and otherwise grows by a
  32nd, so about one pause in five ends with an empty queue. Efficiency at 64 us rose from 43 to 54%.
- **Nice 19** lets the kernel move the control thread to an idle core. It makes the p99 under tiles
  four times as long: see [time-over-the-bound.md](time-over-the-bound.md#placing-workers).
- **Spinning workers** are the scheduler's choice and not the library's, and would help every peer too.
  They gained nothing on the benchmark graphs. While the host was short of cores, they took the
  efficiency of `8x4-narrow` from 31 to 12%. The graph runner does without.
- **Writing before reading** after a pause, so that TCP's acknowledgement would ride on our data, showed
  no gain on `fine` or on the seismic graph in six rounds.
- **Patient confirmations** had shown no gain, and were about to be removed. With the shorter pause they
  do: without them, efficiency falls from 47 to 39% on `8x4-narrow` with tasks of 200 us.

What remains is to let an idle worker wait on the sockets itself, which would save one wake-up of two.
It was left out at first, for fear of a worker that loses its core inside the engine.

Idle workers now can wait on the sockets: see [idle-workers.md](idle-workers.md), which also has what
is left of a narrow step.
