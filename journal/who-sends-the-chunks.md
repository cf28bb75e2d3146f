# Who sends the chunks

A record's p99 under one sender's tiles was near 900 us, against a median of 107.
[An earlier entry](grants-and-the-wire-limit.md) blamed the waking of halted virtual CPUs. That guess
was wrong. This entry has the trace, the cure, and what the cure made possible.

The host was a virtual machine of 32 AMD EPYC cores with Linux 7.3 and no kernel pre-emption. Its speed
moved by a third from minute to minute, so compare figures only within a table. Figures are single runs
of 1 to 2 s unless several are listed.

## Where a slow record's time went

```
perf record -k mono -a -e sched:sched_switch,sched:sched_wakeup,net:net_dev_queue,net:net_dev_start_xmit \
  landfall bench tiles --case 1x10g --baseline-seconds 0
```

Each record's due, post and ready times were laid beside the trace. The two slow records that were read
in full lost 2.1 of 2.3 ms and 2.7 of 2.9 ms *before they were posted*. The posting thread was on its core
throughout, and the core was sending tile packets.

The sender's socket held up to a millisecond of chunks behind `TCP_WINDOW_CLAMP`. Each acknowledgement
released more of them in a soft interrupt, which crossed the shaper and the bridge and brought the next
acknowledgement. At 10 Gbit/s that chain can fill a core, and whichever thread it interrupts waits until
it breaks. A real card ends the chain at the wire, but still sends such bytes from interrupts.

There was a second cause. Streams were added when a mover spent half its time in system calls, and that
time included the chain. A second stream meant contention for the shaper, more load, and so a third.

## Designs tried

`tiles --case 1x10g`. The rows below the first are held to one stream.

| Design | p50 / p99, us | Gbit/s | Sender's progress cores |
|---|---|---|---|
| As it was | 108 / 996 | 9.55 | 0.78 |
| One stream | 113 / 396 | 9.80 | 0.61 |
| `TCP_NOTSENT_LOWAT` at 1 byte | 79 / 208 | 9.76 | 0.95 |
| Send buffer of 128 KB, no clamp | 69 / 166 | 9.82 | 0.74 |
| Send buffer of 110 KB (**kept**, as the wire limit) | 78 / 153 | 9.81 | 0.84 |
| Send buffer of 64 KB, no clamp | 43 / 108 | 9.82 | 0.68 |
| The mover paces itself at 9.6 Gbit/s | 39 / 90 | 9.58 | 0.60 |
| The kernel paces at 9.6 Gbit/s | 41 / 79 | 9.47 | 0.34 |

Pacing has the best tail, since the shaper never queues. But those rows were told the link's rate. Finding
it needs probes that build the queue again, and on `link-in-2x16` even a known rate gave 1.033 times the
bound against 1.020. A 64 KB buffer drains before the mover wakes, which only a shaper's burst forgives.

So on a path of up to 100 us the sender sets `SO_SNDBUF` to its own wire limit, and the mover does the
sending. A longer path would need more than `net.core.wmem_max` usually allows, and keeps only the clamp.

**Streams** are now added by trial, like senders on a long path. No threshold of load separated the cases:
one stream was 60% busy at 10 Gbit/s, 97% at 25 where a second gained nothing, and 70 to 97% on loopback
where a third still paid. Dividing the send limit among one receiver's streams cost loopback a quarter of
its rate, so it is divided among receivers only.

**A mistake.** The least send limit, 64 KiB, is a single segment on loopback, and TCP acknowledges a lone segment
only after 40 ms. No two-rank benchmark showed it here, but on Linux 6.18 `bulk` fell as low as 0.7 GB/s, and here an
unshaped all-to-all of eight ranks took 23 s instead of 0.6. `nstat` showed delayed acknowledgements, and that the clamp had always caused some in the same way. With both
limits at four segments or more it takes 0.34 s.

Three runs each of 1.2 s, alternately, at `e1c5389` and `c4be3bd`:

| Case | p99 before, us | After | Gbit/s before | After |
|---|---|---|---|---|
| `1x10g` | 271, 1112, 474 | 158, 159, 141 | 9.85 | 9.86 |
| `8x10g` | 238, 214, 228 | 162, 156, 171 | 9.88 | 9.89 |
| `1x25g` | 1951, 2221, 1465 | 93, 112, 101 | 19.8 | 23.7 |
| `8x25g` | 258, 258, 280 | 137, 142, 145 | 21.7 | 23.6 |
| `8x10g-busy` | 213, 218, 230 | 173, 178, 164 | 9.86 | 9.88 |
| `8x10g-busy-normal` | 2890, 2746, 2268 | 394, 438, 338 | 8.6 | 8.6 |
| `1x10g-busy-normal` | 3983, 2606, 3525 | 3105, 3469, 2731 | 9.2 | 8.6 |

On a slower host with Linux 6.18, `1x10g` went from 1640, 1385 and 1568 us to 354, 307 and 388. There `bulk` moved
4.2 to 5.0 GB/s at 256 KB against 2.9 to 3.6 before, and 5.8 to 8.7 at 4 MB against 6.6 to 7.9.

The price is on the sender, whose mover now wakes for every 64 to 128 KB: 0.62 cores against 0.50 in
`1x10g`, and 0.9 against 0.35 on the hub of `link-out-8x4`. Part of that was spent in interrupts before,
where it was not counted. The receiver fell from 0.40 to 0.22.

What is left of the p99 is about the wire limit's 100 us of queue on top of an idle link's wait. Half of
the best sleeping peer's 147 us is less than that idle wait was in the saved results.

## Workers at default priority

The same trace shows one pattern before nearly every long wait. A progress thread runs for 100 to 300 us,
sleeps for less than that, and is woken. By then it has had more of the core than the worker, so the
scheduler holds it ineligible, and looks again only at its next tick, up to 4 ms later. The threads also
gather on one core, where their debts add up.

| Design | `8x10g-busy-normal`, p99 in us | Verdict |
|---|---|---|
| None | 2717, 2002, 2809 | |
| Rest for as long as the last turn took | 2823 | The rest ends in another early wake-up |
| Movers confined to cores of their own | 2270, 3153, 2449 | The control thread joins them |
| All threads confined to cores of their own | 721, 911, 573 | They cannot reach an idle core: `compute-8x4`'s p99 rose from 0.9 to 3.7 ms and more |
| A mover leaves a core that another has just used (**kept**) | 767, 1209 | No graph got worse |

With one sender the target of 2 ms is still missed, and goodput is under 90% with one or eight. That
sender's mover needs about half a core, which is all that a fair scheduler gives it beside a worker.
Three fixed streams with a 5 ms window reached 9.0 Gbit/s, at a p99 of 3.4 ms.

## Urgent tiles

On `path-8x4` a rank sends one tile to seven others, and only one of them is on the critical path. Chunks
were admitted as their grants came, so it shared the link with a millisecond of the others. With so little
in the socket, a stream can now yield between two writes.

| An outranked stream yields | `path-8x4`, times the bound | An all-to-all of 1 to 4 MB blocks |
|---|---|---|
| Never | 1.27, 1.28 | 1.64, 1.67 |
| While the link carries the estimated rate | 1.41, 1.41 | 1.74 |
| While the urgent stream has written in the last 0.5 ms | 1.19, 1.20 | 1.78, 1.84 |
| While the link carries 60% of the estimated rate (**kept**) | 1.17 to 1.22 | 1.69 |

The second row failed because the sender's estimate is an upper envelope, 13 Gbit/s on this link, so nobody
yielded. The third would let one slow receiver idle the sender's link. Granting on a spare stream to get past
routine chunks took `path-2x16` from 1.15 to 1.10.

**An all-to-all remains poor.** It was 1.82 before this entry, and ideal links give 1.08. Each receiver grants
to few senders, and those may be busy with others. Granting to all seven at once gave 1.5, so that is only a
part of the cause.

## Link-bound graphs

| Times the bound | Before, three runs | After | Sleeping UCX, one run | Landfall beside it |
|---|---|---|---|---|
| `link-out-8x4` | 1.014 to 1.015 | 1.012 | 1.088 | 1.013 |
| `link-in-8x4` | 1.010 to 1.011 | 1.010 to 1.011 | | |
| `link-out-2x16` | 1.013 to 1.014 | 1.011 to 1.012 | 1.013 | 1.015 |
| `link-in-2x16` | 1.011 to 1.012 | 1.011 to 1.012 | 1.012 | 1.019 |

The 1.05 of the saved results did not recur on this host, even before the change. Packet headers alone
cost 1.007, so no system can halve a peer's loss here.

Eight ranks in a ring, each sending to one and receiving from one, move 8.3 Gbit/s a link, so traffic in both
directions costs a sixth before any choice of partner. The all-to-all moves 5.6. That is close to the 59% of a switch
whose inputs block behind their first packet, which is what a window held by a busy sender amounts to. Single runs:

| Change | Times the bound |
|---|---|
| None | 1.79 |
| No window at the sender | 1.76 |
| Four times the clamp and the send limit | 1.77 |
| Grants spread over all seven senders | 1.67 |
| That, with no window at the sender and no yielding | 1.52 |

The last gives up both things that urgent tiles and records need. A sender that told each receiver how many others
it serves could spread grants only where that pays. It is not built.

## A message that starved

One grant in 16 went to the sender that had waited longest. A sender with a steady flow of urgent messages never
waited, so its routine message got nothing: 60 s, in a fault run on eight machines. The turn was also forfeited
whenever its sender had no room. Now each sender's own grants take fair turns too, and a fair turn may overdraw the
window or waits for it. `SlowLink.StarvesNoRoutineMessage` fails without this. `tiles` and `path-8x4` did not change.
