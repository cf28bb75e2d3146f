# The movers' lock, and a fourth mover

More movers used to make `bulk 4m` no faster, and smaller chunks halved it. Timers around the lock showed why. In a run of 600 ms the receiver's movers held it for
210 to 340 ms: 30 us a chunk, almost all in writing the grant, setting the socket's limits and waking threads. Six movers waited 1,900 ms for it in all.

Those calls now follow the unlock, and a rank of 8 cores or more has a fourth mover. GB/s on a quiet virtual machine of 32 EPYC cores, with bare TCP at 7.6 to 10.3 and 8.1 to 10.2:

| | `4m` | `64k` |
|---|---|---|
| 5e89ab3 | 6.8 7.2 7.5 8.1 8.2 8.3 | 4.1 to 4.9 |
| Now, with crowding switched off, as it should be on idle cores | 9.7 10.1 10.3 | **1.6** 5.4 5.4 |

In an earlier series, with the old lock:

| | `4m` | `64k` |
|---|---|---|
| Three movers | 6.5 7.2 7.3 | 4.0 4.2 4.3 |
| Four | 7.1 7.5 7.7 | |
| Three that spin for the lock, as a bound | 7.2 7.5 9.2 | 5.1 5.5 5.7 |
| Four that spin | 7.9 9.4 10.5 | |
| Three, and the sender splices | 7.2 7.6 8.0 | |

Splicing took a third off the sender's CPU under tiles, and changed no graph that was tried. It stays out, [as before](copying-tiles.md).

`64k` has a slow mode of 1.7 GB/s, in which each end uses under one core. It came in three runs of nine, and in none of 15 before blocks over 32 KiB were pushed. A profile of two such runs on a shared host
shows no stall. The rate is evenly low for up to 0.5 s, with 25 to 40% of all samples on the control threads where 15% is usual, and then it jumps. So the stream probably stays on pushes, and
is slow to reach the movers. [That was the cause](blocks-in-place.md#a-stream-that-stayed-on-pushes). In the fast mode, the next thing to try is fewer wake-ups between movers and engine.
