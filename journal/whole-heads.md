# Pushing a block whole or not at all

Chains of 1 and 4 MB trailed a sleeping UCX by 4 and 13%, and by 22 and 39% on a path of 2 ms. A head began at 256 KiB and grew by what was measured.
So a pair's first blocks each took two paths at once, dialled streams, and went through slow start on several connections.

Figures are from quiet virtual machines of 32 EPYC cores with Linux 6.18.

## The design

| Option | `4m-2ms` on a host that lost much time, s | |
|---|---|---|
| Heads that grow | 1.28, 1.41 | |
| That, and a head may take four times as many round trips | 1.12, 1.15 | The first blocks still pull |
| **All of a block of up to 4 MiB** | 0.86, 0.86 | Kept |

A head could always be cut short, with the rest pulled. That is now also what makes a bold head safe: the receiver withdraws its invitation when a
rival comes, and the sender stops after 6 ms or 12 round trips. A fast sender can fill a slow receiver's switch port sooner than that, so a head that was acknowledged late
is followed by a rest.

This deletes the head with a tail that is pulled beside it, and the limit's estimate. A message is now a record, pushed or pulled. The code is no shorter.

There are two prices, of which neither was timed. A block of 4 to 8 MiB waits a round trip for its grant again. And a head that comes before its receive is charged to the early budget in full.

## The result

Three alternating runs. UCX's figures are from another host, where Landfall was up to 11% slower on the short chains, so they do not show who leads there.

| `block-chain`, s | 315b79b | Now | UCX asleep |
|---|---|---|---|
| `1m` | 0.616 0.623 0.625 | 0.609 0.614 0.631 | 0.666 |
| `4m` | 0.677 0.684 0.697 | 0.642 0.644 0.648 | 0.658 |
| `16k-2ms` | 0.538 0.538 0.547 | 0.488 0.501 0.508 | 0.487 |
| `200k-2ms` | 0.684 0.699 0.707 | 0.657 0.658 0.677 | 0.627 |
| `1m-2ms` | 1.07 1.07 1.08 | 0.921 0.940 0.940 | 0.900 |
| `4m-2ms` | 1.06 1.08 1.11 | 0.799 0.842 0.848 | 0.792 |

**0.04 s of each `-2ms` row is a change of method, and that is all of the first two rows' gain.** The peers had always connected before the clock started, and
Landfall had not. Now both do.

Other graphs, together with [the changes for hubs](a-sender-with-many-receivers.md) and that change of method:

| Median, s | 315b79b | Now |
|---|---|---|
| `tiled-cholesky-8x4`; `multifrontal-8x4` | 1.42; 0.99 | 1.39; 0.96 |
| `path-8x4`; `seismic-8x4` | 1.58; 2.22 | 1.58; 2.20 |
| `popular-tiles-8x4`; `transpose-32` | 1.44; 0.47 | 1.37; 0.41 |

A record's p99 under streams of such blocks stayed within its noise. The medians were 296 and 328 us beside one sender of 3 MB, 556 and 551 beside three of 1 MB,
and 455 and 468 beside eight of 3 MB.

## What is left

A hop that is pushed now crosses the path once, as UCX's does. The roofline is that crossing, the link's time beyond its burst, two wake-ups and the task: 0.40, 0.42, 0.52 and 0.34 s
for the `-2ms` rows without the last two. Both systems also pay TCP's slow start, and the emulated delay's copies. So level is the best to be expected.

Profiles of one rank on a crowded host, as shares of each thread's samples:

| | Socket calls | Sleeping and waking | Landfall's copy | Checksums |
|---|---|---|---|---|
| `16k`, the control thread | 26% | 27% | 1% | Under 2% |
| `16k`, the worker that posts | 48% | 10% | 2% | Under 3% |
| `4m`, the control thread | 51% | 11% | 6% | 3% |

`block-chain-16k` is a chain of records, and nothing here changed it. It trails by 13 us a hop. [Its hop was traced](blocks-in-place.md#one-hop-call-by-call) at 4 KB,
and announcing it so as to read it in place gained nothing. Writing heads from the caller's buffer would save the 6%.
