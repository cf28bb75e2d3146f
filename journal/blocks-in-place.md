# Reading a block straight into its buffer

## The problem

Chains of 70 KB, 200 KB and 1.7 MB trailed a sleeping UCX loop by 35%, 13% and 11%. A block of up to 256 KiB had two ways
to go unasked: one long frame, or a head that only the control thread could write. A rule chose between them.

Figures are from eight ranks of four EPYC cores on a quiet virtual machine with Linux 6.18, over links of 10 Gbit/s.

## One hop, call by call

A preloaded library timed each system call and checksum ([the scripts](patches/hop-traces.patch)). Microseconds in the median hop of a
run, before blocks were read in place. The 200 KB and 1.7 MB hops already had their first write made by the posting thread.

| | 4 KB | 70 KB | 200 KB | 1.7 MB |
|---|---|---|---|---|
| From the start of `sendmsg` until the reader runs | 57 | 31 | 59 | 61 |
| Reading and waiting for the link, up to the last checksum | 6 | 53 | 164 | 1,379 |
| Of that, the first `recvmsg` | 4 | 44 | 103 | 59 |
| The last copy, matching, and waking the worker | 15 | 53 | 12 | 18 |
| The task, and its post up to `sendmsg` | 14 | 21 | 35 | 141 |
| The hop | 92 | 158 | 270 | 1,599 |
| The same with every trial below | | 149 | 176 | |

The roofline is the first row, the link's time beyond its burst of 128 KB (0, 0, 58 and 1,260 us), one wake-up on the reader's own core
(11 us) and the task: about 85, 100, 160 and 1,470 us. A record's hop has only some 8 us of Landfall's own code.

I expected the wake-ups to be the largest item. It was the read into the shared buffer: 125 KB took 103 us there, and 39 us in
two reads of which the second went to the posted buffer. Part of it is alignment: the shared buffer began 16 bytes
into a cache line, and a warm `recv` of 128 KiB takes 14.5 us there against 11.3. The rest was not traced. The posted buffers are in huge pages and the
shared one is not, and a short first read also sends TCP's acknowledgement sooner.

## Each change by itself

Switches were set at random over 18 to 34 runs of a chain, and each one's share of the time was fitted.

| Change | 70 KB | 200 KB | 1.7 MB |
|---|---|---|---|
| Standard error, in per cent | 1.6 | 6 | 0.7 |
| One long frame, checksummed and copied piece by piece as it comes | +2 | -12 | |
| On top of that, **read into the posted buffer** | -20 | -31 | |
| Written from the caller's buffer | -3 | -4 | |
| **A head may take 3 ms, and not 1.5** | | | -11 |
| An empty job wakes a worker before the read | 0 | -6 | +2 |
| A deeper socket | -4 | -7 | -1 |

The empty job cost a chain of records 9%. This kernel wakes the worker of a nearly idle rank on the reader's own core, so there is nothing to overlap.

## The design

Bytes may go into a buffer only once its receive is matched for good. There were three ways:

| Way | Why not |
|---|---|
| Land a long record's bytes on a guess, and match at its end | If its connection breaks and its sender cancels, a shorter message leaves stray bytes beyond its end |
| Match at its header, and count the frame as received | A path that swallows the rest would leave nothing unacknowledged, and no timer running |
| **Announce it, and push its bytes** | Kept. Heads had every fault covered already |

So a message of over 32 KiB is always an announcement and `push` frames. The rule that chose is gone, and so are the buffers for long frames.

- An eager block is held or refused as a record is, and its sender shows it to the movers only when a connection breaks under
  it. Doing that always would cost two commands, a turn, a separate wake-up for its callback, and 20 ms without hand-offs.
- A fault inside `recvmsg` holds the socket's lock, which is why this was never built. The pages are now touched first, under the watch. A page
  that is evicted in the microseconds between still holds the engine, with no stand-in, until it is back.
- After a block, a connection's next read takes only 2 KiB, which finds the next header.

The first version only let the posting thread write the announcement and frames of 60 KiB, which were still staged. It gained
nothing on eight ranks (286 us a hop of 200 KB), although two ranks on a busy host had shown 35%.

## The result

Medians and worst of three alternating runs, on a host that lost 0.6 cores to its hypervisor. The last three rows have two runs.

| Seconds | Before | After |
|---|---|---|
| `chain-70k` | 0.515, 0.567 | 0.454, 0.474 |
| `chain-200k` | 0.630, 0.634 | 0.493, 0.522 |
| `chain-1700k` | 0.746, 0.752 | 0.700, 0.713 |
| `chain-record`, whose path is unchanged | 0.960, 1.16 | 1.08, 1.15 |
| `multigrid-8x4` | 2.63, 2.76 | 2.28, 2.59 |
| `halo-8x4` | 1.50, 1.69 | 1.46, 1.50 |
| `sweep-8x4` | 1.56, 1.64 | 1.41, 1.43 |
| `incast`; `path-2ms` | 1.39; 1.13 | 1.39; 1.13 |
| `bulk-64k`, GB/s | 4.30, 4.28 | 4.50, 4.36 |

Only the three chains of blocks are beyond that host's noise. Record p99 beside one sender of 3 MB tiles was 380 and 669 us, against 418 and
704, so the longer head cost nothing there. Announcing blocks from 8 KiB up gained nothing at 16 KB.

On a quieter host, in two single runs, the chains then took 0.44 to 0.47, 0.38 to 0.43 and 0.64 to 0.67 s. Starting the shared
buffer at a cache line took another 19% off a chain of 32 KB records.

## A bug on the way

Staged bytes of a pushed frame were read through `Connection::read`, which keeps back anything shorter than a header. A block's end could then
wait for the next frame. Or the next read in place passed those bytes, the checksum failed, and the block was pulled over a new connection. No wrong
byte got through, so 20,000 schedules saw nothing: no rule asks that a checksum fail only after a fault. A run of the store showed it by its warning.

## A stream that stayed on pushes

`bulk-64k` then fell to 1.7 GB/s in 3 runs of 9, and in none of 15 before. A sender goes over to the movers when it outruns its share. A receiver that
reads in place can confirm as fast as one thread writes, so that was left to chance. Making 64 KiB a record again did nothing that a busy host could show.

Now a sender also has a stream once it has written twice its share in blocks without catching up with its posts. Six runs each, on eight cores of a busy host:

| | MB that the control thread wrote | GB/s |
|---|---|---|
| Before | 5 to 40, and up to 66 in another series | 1.3 to 2.1 |
| After | 2 in every run | 1.6 to 2.5 |

It has not been run on a quiet host.

## What to try next

- **Write from the caller's buffer.** It is 15 us of a hop of 200 KB. A send's error must then wait for a writer that has lost its core.
- **`sendmsg` is now the largest item,** at 25 to 50 us for each 64 KB, much of it the kernel's zeroing of fresh pages. Splicing from
  Landfall's own copy would avoid that, without lending the kernel the caller's pages.
- **Put the shared read buffer in a huge page.** Its alignment alone was worth much.
