# Who waits for a confirmation, and for a lost packet

Figures are from two ranks of two cores on a busy host.

## Two ranks in lockstep

Swapping 36 KB, a receive often landed in 50 to 70 us and the send completed after 200 to 255. The
first guess was the grouping pause, but a trace showed no sleep. The ranks posted often enough to count
as patient. Each confirmation then rode on the peer's next message, which had waited for its own: they
took turns. No confirmation ever waited its whole millisecond, which was the only sign looked for.

In that state a swap cannot be told from a ping-pong, at either end. The same frames cross in the same
order, and a ping-pong gains from the ride. These were considered:

| Rule | Why not |
|---|---|
| Confirm at once when two messages cross | A rank that is late sends after the other's has arrived, and the turns begin anyway |
| Be patient only after posting with sends unconfirmed | A chain never does, and pays 22 us a hop for a confirmation on its worker's core |
| Any delayed confirmation followed by a post is a wait | True of every ping-pong |

Only an experiment tells them apart. One reaction in 32 is confirmed promptly. If the next post follows
that confirmation and no message, sends stay prompt for as long as that keeps happening.

| Three runs, us a step | |
|---|---|
| Before | 222 to 276 |
| Now | 167 to 185 |
| Never patient | 162 to 179 |

The rest is two crossings and three wake-ups of halted cores. Spinning MPI has neither the wake-ups nor
the second crossing.

## A lone lost record

With one packet outstanding, Linux's tail-loss probe waits a whole minimum timeout, 200 ms.

| Option | Why not |
|---|---|
| `TCP_RTO_MIN_US` | Linux 6.15 and later only |
| Always write two segments | It doubles the cost of every record |
| Start probing after the first retransmission | The first loss on each node would still take 200 ms |
| **A ping after 3 to 6 ms without an answer** | Kept |

At 200 records a second and 0.5% loss, the longest wait in two runs was 5.1 ms in both, against 16 and
212. Under tiles from eight senders with 0.1% loss it was 8.8 and 23 ms. Beside busy workers and
without loss, record p99 was 230 to 328 us against 222 to 275.

A sleeping engine knows nothing of what a posting thread wrote. So the first record after a quiet spell
wakes it, and it then looks every 3 ms until all is answered. That is up to three wake-ups for a lone
record, about 1% of a core on a chain across machines. Skipping the last look for a lone record saved
nothing that could be measured.

A confirmation that is lost *after* its message was acknowledged, as for a late receive or a long
pull, still waits for the kernel's timer. Its writer expects no answer, so it has nothing to time.
