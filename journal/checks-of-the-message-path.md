# Checks of urgent channels, shards and peers on first use

All are model-made, by a model that had not written the code. They ran on four cores of a machine
that was overloaded throughout.

## Recorded runs on ranks with three shards

Each is `landfall chaos` with `LANDFALL_SHARDS=3`. Its load includes an urgent channel.

| Commit | Seed and faults | Ranks, seconds | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|---|
| 00e5cd0c | 6611 `everything` | 5, 90 | 1,311,315 | 29 | 7.65 s | 0 |
| 00e5cd0c | 6613 `links` | 5, 90 | 1,555,712 | 23 | None failed | 0 |
| 00e5cd0c | 6615 `connections` | 5, 90 | 1,510,393 | 27 | 7.60 s | 0 |
| 00e5cd0c | 6617 `views` | 8, 90 | 106 commits in 17 views | 13 | | 0 |
| 71eb2015 | 6621 `everything` | 7, 120 | 1,631,162 | 24 | 7.70 s | **Five replacements never joined** |
| 71eb2015 | 6623 `restarts` | 5, 120 | 1,533,481 | 56 | 4.85 s | 0 |

The runs of 90 s had `--messages 8000 --bytes 60000000 --largest 32000000`, except that of views. The
others had 10000, 100000000 and 64000000. Seed 6601 ran twice on an unlanded mix of branches: the
first run ended on a full disk, and the second had no violation.

Seed 6621 broke no rule about messages. Four of its seven ranks were being replaced at once, after
long pauses, and their new processes waited in `join` until the job closed. Shards are not the cause,
and it is not new. This shows the same four stuck processes on 00bbf9f0 and on 71eb2015:

    landfall chaos --seed 6621 --ranks 7 --seconds 70 --messages 4000 --bytes 40000000 --largest 16000000

I did not trace it. A guess is that `RollCall` counts no joining process towards its majority, while
each waits for the others.

## Random jobs

| Program | What it varied | Result |
|---|---|---|
| 2 to 4 nodes in one process, with delays at locks, pushes and system calls | Cancels, sets of sources, subscriptions, offers, misfits, bad buffers, late or one-sided declarations, revocations, closes, replacements, resets, flipped bits, budgets, 32 sockets, shards, six kinds of queue | About 1,700 jobs, some 450 under ThreadSanitizer and 225 under AddressSanitizer. It found [a read after a hand-over](bugs/express-send-read-after-its-claim.md), and confirmed [a lost callback](bugs/urgent-reader-declines-the-engines-job.md) |
| Three processes in C | `exit`, `quick_exit`, `close` in a callback, kills and pauses in mid-stream | 945 runs, no violation |
| Four processes on oneTBB | An urgent channel in each of 40 views, with kills | Two runs, no violation |

Reading found [a slow page](bugs/urgent-slow-page-stops-the-engine.md) and [the readers'
class](bugs/urgent-readers-in-the-background.md). OpenMP's and StarPU's queues were not tried.

## Fresh simulated schedules

| Schedules | Count | Failing on 00bbf9f0 | Now |
|---|---|---|---|
| Ordinary | 20,000 | 1 | 1 |
| `--shards` | 20,000 | 8 | 8 |
| `--bundles --shards` | 14,000 | 6 | 7, of which [one is since fixed](bugs/revocation-misses-a-readmitting-rank.md) |
| `--flows` | 16,000 | 16 | 17 |
| `--views` | 1,500 | 2 | The same 2 |
| `--urgent` | 14,000 | | 0 |
| `--urgent --shards` | 14,000 | | 6 |

None was a wrong answer. Most were late errors or stalls, and those that I read had a path that
swallows or damages data. The two of views, seeds 7500209 and 7500422, are stuck ranks, not traced.

## `SynLimit` on crowded cores

`OnAHostThatAllCallLosesNobodyAndRaisesNoRate` passed 5 of 5 on four cores. With three copies on one
core it failed 6 of 6 on both versions: 2,652 to 3,860 calls on 00bbf9f0, and 2,690 to 7,429 now,
where about 800 are allowed. Why starved ranks call more is not traced.
