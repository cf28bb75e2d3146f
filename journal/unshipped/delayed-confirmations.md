# When a confirmation may wait

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

This replaces the rule in [prompt-confirmations.md](../prompt-confirmations.md).

## The problem

The old rule had nine atomics and three tests of timing. Forcing it either way showed that it gave the wrong
answer for the graph that had most to gain. `cg` on 4 ranks of 2 cores, seconds, two runs on a busy host:

| Never delayed | The old rule | Always delayed |
|---|---|---|
| 1.99, 2.00 | 1.89, 1.93 | 1.65, 1.67 |

Always delaying is no answer: a lockstep swap then takes 1,278 us a step, in place of under 300.

## First try: does the program go on without it?

A send that is posted after a pause, while the one before is still unconfirmed, proves that the program
does not wait. Counts for one rank, with every confirmation delayed:

| | Went on | Confirmed by then, with a ride | Confirmed by then, by the timer |
|---|---|---|---|
| `sweep` | 3,368 | 528 | 3 |
| `halo` | 365 | 301 | 157 |
| `cg` | 248 | 980 | 418 |
| Ping-pong | 16 | 1,532 | 2 |
| `swap` | 0 | 31 | 967 |

This failed. A bulk-synchronous solver is silent between its steps whether or not it waits for its sends,
so `cg` went prompt for nine sends in ten or more.

## Kept: what does a send follow?

| | No event | A message | The confirmation of the last send |
|---|---|---|---|
| `sweep` | 1,064 | 2,447 | 428 |
| `halo` | 456 | 541 | 53 |
| `cg` | 40 | 1,321 | 286 |
| Ping-pong | 0 | 3,243 | 2 |
| `swap` | 0 | 9 | 989 |

No rank of a graph was above 23%, and a sender that keeps two in flight is at 50%, so the line is at 40%.
The old rule had this signal too, but also read it while confirmations were prompt. Those come early whatever
the program does, so by chance it could stay prompt. Now a prompt spell has a fixed length, which grows
fourfold while the sign keeps coming.

Two mistakes were caught by the unit tests. A score that was capped at its threshold never fired for a sender
that waits every second step. And a swap whose ranks take turns looks like a ping-pong while it is delayed,
which reset the backoff after each spell. So a spell ends with a prompt send that is judged.

The rule is one for the node. A thread that waits for each send, beside another that posts all the time, can
wait up to 1 ms for each. The old rule had the same limit.

## What it gains

Three runs side by side, on the same busy host:

| | Release | Never delayed | This rule |
|---|---|---|---|
| `cg`, s | 1.76, 1.83, 1.86 | 1.98, 2.04, 2.05 | 1.67, 1.68, 1.76 |
| `halo`, s | 1.31, 1.31, 1.31 | 1.27, 1.29, 1.32 | 1.27, 1.29, 1.31 |
| `swap`, us a step | 229, 231, 244 | 199, 209, 214 | 196, 200, 232 |

A message of `cg` now takes 1.32 writes, 1.22 reads and 1.9 packets, against 1.79, 1.63 and 2.6. What is left
above one write is mostly confirmations that found no ride within their millisecond.
