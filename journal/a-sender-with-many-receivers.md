# A sender with many receivers

`link-out-8x4` takes 1.9 to 2.0 s over a bound of 1.70, and the best peer 1.74. Sockets that always hold whole chunks had given 1.81 with pinned workers.
**The peer's time is still missed.** Figures are single runs on a quiet virtual machine of 32 cores, unless they say otherwise.

At 1 Gbit/s the hub's link is 97 to 100% full from the first sample, whenever the host is quiet. So the graph leaves no gaps, and the loss comes from threads that are late.

| Design | Result |
|---|---|
| Every socket is deep, which would let the yielding be deleted | A record's p99 under one sender's tiles on idle cores went from 0.5 to 2.0 ms, and under eight from 0.25 to 1.3. Tiles of 200 KB fell from 8.7 to 7.7 Gbit/s |
| All are deep once grants have queued for eight windows | In the modelled switch, the most urgent of eight tiles got 44% of the link in place of over 90%. The yielding, and not the window, is what keeps order |
| Only those that nothing outranks. The others yield to what such a socket still holds | The model keeps its order, and fills the link with wake-ups of 250 us. Its median queue grows from under 120 to 160 us. `link-out` took 1.94 and 1.92 against 2.00 and 1.91, and `popular-tiles` 1.50 against 1.44 |
| That, with clamps of 256 KiB | 1.91, 1.98 |
| That, and the queue may have breaks of eight windows (**kept**) | 1.81, 1.93 and 1.95, against 1.81, 2.00 and 2.06 when never deep, which is within the noise. Record p99 rose from 0.9 to 1.2 ms. Always deep gave 1.83 to 1.90, and a window of 3 ms 1.86 to 1.94. If more runs show no gain, delete it |

The third gained nothing because the queue often empties for a moment: half of the bytes still went in writes of under 128 KiB.
With all ranks on four cores of a loaded host, at 3 Gbit/s and over a bound of 5.65 s:

| Never deep | As kept | Always deep | As kept, in a window of 3 ms |
|---|---|---|---|
| 6.38 6.47 6.76 | 6.17 6.30 6.35 | 6.08 6.08 6.48 | 6.21 6.22 6.52 |

Pacing as the one rule was not built. A chunk lasts 0.4 ms, so the receivers' shares of the rate would change faster than they can be measured.

I also guessed that the clamp cuts a deep socket's packets ever smaller, which would explain their cost in interrupts. It does not: at 5 Gbit/s about three in four were whole, deep or not.
