# Urgent channels

## The problem

Beside busy workers, a record of the highest priority had a p99 of 2.2 ms in `seismic-8x4`, 2.9 ms on ranks of 16 cores,
and 0.9 ms under tiles. A model-made trial traced the tail to the kernel's 4 ms tick: a thread that wakes too soon after
its last turn is not eligible, and nothing looks at its core again. It found that short turns and two racing readers cure
that, with a lane of 200 lines that kept no order and handled no failure.

| That trial: p99 in us | `seismic-8x4` | `seismic-2x16` | Under tiles |
|---|---|---|---|
| No lane | 2,228 | 2,851 | 896 |
| A second engine, two readers | 598 | 1,180 | 2,690 |
| The thin lane, two readers | 385 | 827 | 1,249 |
| That, freeing the socket before the push | 401 | | 412 |

The task was to get the last row with every promise. [The design](../docs/internals/urgent.md) describes the result.

## The options

| Option | For | Against |
|---|---|---|
| Readers take turns at the one engine | No new protocol | They wait whenever the control thread has it, or has lost its core with it. It cost `cg-8x4` 40% in the trial |
| A second engine, or a shard by channel with its own stream | Confirmations are urgent too, and no byte goes twice | Losses, farewells, readmissions, revocations, drains and the budget span two streams and two threads. Ends that disagree need a refusal of their own. A turn holds its lock across the push: the second row above |
| **A copy that races the ordinary message** | Every fault is handled by what exists, since a copy may always be dropped. Ends that disagree just work | Bytes go twice, the send's callback is not hurried, and both ends must allow for a message that is received before it is written |

Only the last was built, and the other two are judged by the trial's numbers and on paper. Two ideas made it small. A
serial with one high-water mark decides between a copy and its original, with no memory of old messages. And nobody waits
for a reader's push: a second job for the same callback is pushed instead, and the first to start runs it.

## What it gives

On a quiet virtual machine of 32 EPYC cores, with links of 10 Gbit/s. One build ran with `--urgent-channel` off and on in
turn. Off, the same records have the highest priority, or priority 1 under tiles. Cells have each run's p99 in us.

| Load | Off | On | With bands | Target | All records, off and on | Run time or rate, off and on |
|---|---|---|---|---|---|---|
| `seismic-8x4-urgent` | 1,851 to 2,081 | 414, 414, 463, 508 | | 400 within 1% | 2,138 and 2,310 | 2.24 and 2.29 s |
| The same, while the host took cores away | 2,228 to 3,408 | 475, 524, 598, 672 | | | 2,506 and 2,950 | 2.31 and 2.37 s |
| `seismic-2x16-urgent` | 2,753 to 3,015 | 737, 909, 934 | 471, 590, 737 | 800 | 3,965 and 4,456 | 1.66 and 1.74 s |
| `1x10g-16-urgent` | 514 to 1,374 | 365, 388, 414, 474 | 228, 304, 310, 348 | 400, and 250 | | 9.53 and 9.47 Gbit/s |
| `urgent-record` | 3,570 to 9,480, in the gate's last run | 571, 608, 611 | | | | |

So the target under tiles is about met, and the others are missed. `seismic-8x4` also takes 2% longer, for no known reason.
Two ranks of 16 cores took 0.2% longer in one series and 5% in this one.

A last series met a host that withheld 2 to 5 cores on average, and no reader can race that. In its better half, the p99
went from 2,916 to 942 us in `seismic-8x4` (2.38 and 2.43 s), and from 3,735 to 1,286 on 16 cores (1.89 and 1.90 s). In
the worse half it was 0.5 to 2.9 ms in the graphs, and up to 17 ms under tiles, against up to 5.4 and 24 with no urgent
channel. `urgent-record` had its cores, and gave 546 to 1,723 us, with a median of 649.

## What each step gained

| Step | Before | After |
|---|---|---|
| The lane, as first built (`seismic-8x4`, p99 in us) | 1,850 to 2,690 | 565 to 688 |
| The poster neither ends its engine's pause nor offers its core | 565 to 688 | 479 to 598 |
| Connections opened ahead, and the runner posts urgent sends first | 479 to 598, in another series | 414 to 508 |
| The second reader | 459 to 647 | 414 to 508 |
| Connections opened ahead, and a lane that stays open under load (`urgent-record`) | 2,870 to 6,460 | 571 to 611 |
| Writers that never wait for each other (under tiles) | 371 to 483 | 332 to 507 |

- **The first messages were the tail.** Half a per cent of the seismic graph's urgent records, and 6% of
  `urgent-record`'s, were posted before their connection was up. Through two saturated engines a dial took up to 70 ms.
- **The lane shut too readily.** It waited for an empty backlog, which a saturated engine may not have for a long time,
  and it shut for the revocation of any channel.
- **The last step shows nothing on a quiet host.** On a crowded one, a tenth of the copies had waited for a writer that
  had lost its core. It stays, since it is also less code.

## What gained nothing

| Trial | Result |
|---|---|
| Barriers and small sums on an urgent channel | `lsqr-small` took 1.86 to 2.02 ms an iteration against 1.48 to 1.51. Their steps run on the control thread, so a reader only adds a wake-up. They stay on ordinary channels |
| Four readers | 737 to 1,327 us against 770 to 1,245 in `seismic-8x4`, and no better on 16 cores or under tiles |
| The movers and the control thread offer their cores to a waiting reader | Within the noise on all four loads |
| A slice of 200 us for the control thread, so that readers outrank it | Worse in `seismic-8x4` (614 to 868 against 475 to 672), and a little better on 16 cores and on one |
| Priority bands in `seismic-8x4` | Level. Its links are seldom full |

## Where the microseconds are

From stamps in `seismic-8x4`, as median and p99: 5 and 38 us from the post to the write, 72 and 300 to 400 from the write
to the reader, and 5 and 20 to the push. So the library's p99 is 316 to 385 us, of which all but 60 is the kernel's. The
benchmark counts from the end of the task, and the runner's own way to the post adds about 200. Readers deliver 98% of the
messages, and the original wins the rest.

On 16 cores the write to the reader has a p99 of 800 to 900 us. Bands take about 300 off the whole, so much of
that is the link's own queue.

## Testing

The simulator's `--urgent` schedules stall readers in a buffer and before their push. Of 60,000, 10 fail with the lane,
9 with its dials turned off, and 16 of as many `--bundles` schedules. None is a wrong answer: they are the late errors and
lost peers that every kind of schedule has. Thirteen guards were removed in turn, and 400 seeds caught eleven. One of the
others, that nothing overtakes a cancel, has a test on real threads. The last has none: an original is refused while a
reader fills a receive whose post the engine has yet to run.

## Left to try

- Confirmations on the pipe, for programs that wait for their sends.
- Letting a reader run `at_once` callbacks and the steps of collectives. It needs a way to close the node from there.
- Pipes on a detour.
