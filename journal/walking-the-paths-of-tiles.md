# Where graphs wait for tiles

## The problem

Landfall loses over half of the best peer's loss on most graphs with blocks. Figures are from a quiet virtual machine of 32 EPYC cores with Linux 6.18,
unless they say otherwise. [The switches and scripts](patches/path-trials.patch) are kept.

## The critical paths

Milliseconds on the way back from the last task, through whatever each waited for last, in two runs each:

| Graph | Run, and with ideal links | Work | Tasks stretched by other threads | Hops at the link's rate | Hops beyond that |
|---|---|---|---|---|---|
| `path-8x4` | 1,670, 1,190 | 1,060 | 139, 154 | 88 | 368, 337 |
| `tiled-cholesky-8x4` | 1,370, 1,210 | 1,200 | 136, 143 | 5 | 18, 11 |

- **`tiled-cholesky` does not wait for tiles at all.** It pays for their CPU time on full cores, and over half of a mover's is the emulated link's.
- A hop of `path` is 0.5 or 1 MiB, and in the run's last third loses 0.3 to 2.9 ms. Earlier hops lose more, beside two tiles of 256 MiB.

## Each switch by itself

Ten switches were set by a balanced design, over 24 runs of each graph. A cell is what the switch adds to the time, in per cent, and in brackets to a record's p99.

| Switch | `path` | `link-out` | `tiled-cholesky` | `compute` |
|---|---|---|---|---|
| Standard error | 0.7 (9) | 1.5 (7) | 0.3 | 0.3 (3) |
| No heads | -0.2 | +1.2 | +0.7 | +0.3 |
| One head at a time | +0.4 | -1.0 | +0.4 | +0.3 |
| No deep sockets for a sender's long queue | +0.9 (0) | -0.2 (-11) | +0.2 | +0.3 (+4) |
| The most urgent socket is always deep | **-2.8** (+18) | +1.8 (+21) | -0.1 | -0.4 (+5) |
| Twice the clamp | +0.1 | +0.4 | +0.1 | -0.4 |
| No trials of flows or peers | **-1.8** (-26) | +1.9 | 0 | -0.4 |
| A wide first window | -0.6 | -1.4 | +0.8 | -0.4 |
| A rank is never crowded | +0.1 | **-4.7** (+11) | +0.1 | -0.4 |
| One mover | -0.9 (-17) | +2.3 (-30) | -0.6 | -0.8 (-5) |
| No [lent pages](lent-pages.md) | 0 | +0.1 | +0.1 | -0.2 |

I had expected heads, which keep no order, to delay the urgent copy of a block. They do not.

## The rule for a lone stream fired on a hub

A crowded sender with one receiver gets a window of 8 ms and paced sockets. A receiver judged that by its *rivals*, and the most urgent one has none.
So each of a hub's receivers took itself for alone in its turn. A chunk now says whether its sender has any other receiver.

| The modelled hub, with seven receivers and threads that wait 1 ms for a core | The link's use | The urgent tile's part | p99 of the queue |
|---|---|---|---|
| Before | 0.98 | 0.82 | 380 us |
| Now | 1.00 | 1.04 | 196 us |

## A pair's first tiles

Round trips beyond one crossing and the bytes, in the modelled switch at 10 Gbit/s, for the first three tiles. The dial and the grant take 3.5.

| | 8 MiB at 2 ms | 8 MiB at 10 ms | 32 MiB at 10 ms |
|---|---|---|---|
| Before | 12.5, 3.5, 2.7 | 25.9, 7.4, 5.4 | 44.9, 9.4, 4.4 |
| The wire limit is the window, until the rate settles | 13.5, 3.5, 2.8 | 15.9, 4.7, 3.4 | 17.0, 4.7, 2.2 |
| That, and a first window of 2 MiB | 11.9, 3.5, 2.7 | 14.9, 7.4, 2.7 | 19.9, 2.0, 2.5 |
| That first change, and one flow meanwhile | 8.0, 1.0, 1.0 | 10.1, 2.5, 2.5 | 17.0, 12.5, 7.4 |
| **The wide limit for four windows, and chunks in step with what a stream has carried** | 10.0, 1.6, 1.0 | 11.9, 2.7, 1.8 | 15.2, 3.5, 2.6 |

The window was not the cause. Each fresh stream had the least outstanding, so it got the next chunk and began a slow start under it. One flow is quicker still at first, but
cannot fill a longer path. A wide limit until the rate settles took a jittery link's queue from under 8 ms to 11.

Dialling when a large receive is posted would save 2.5 more. It was not built, since a pending receive is promised to cost no socket.

## The movers' lock

In `bulk 256k` on a busy host, the receiver's movers held the lock for a fifth of the time and waited for it for a quarter of theirs. The hold after each read took 7 us.
Choosing a stream read every chunk in flight, twice, and now reads none unless priorities differ. That was not timed by itself. Spinning for the lock gained 24% (error 10),
but the library never spins.
