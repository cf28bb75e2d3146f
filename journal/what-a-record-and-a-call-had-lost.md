# What a record and a call had lost

## `call` has its lanes back

[Binding a call to its session](bugs/reply-to-an-earlier-life.md) kept both its messages out of the express lane and off urgent
connections. A poster that checked the session might stall, and then write into the next one. It now checks where it cannot.

- **The express lane** is not lent while a bound send is between its check and its entry. Other sends pay nothing, and the engine one
  load for each lending. Putting the session's number into the lane's state would have had only 16 bits for it.
- **An urgent copy** checks under the lock that a new session's connection needs.

Microseconds for each of 20,000 calls in a chain, with both ranks on the same two cores of a busy host. One program ran with and
without the lanes, in turn.

| | Without | With |
|---|---|---|
| An ordinary channel | 64.6, 90.4, 70.4, 75.8, 77.7 | 61.4, 83.5, 64.8, 69.4, 74.5 |
| An urgent channel | 67.0, 71.7, 70.1, 79.3, 80.2 | 103.2, 73.9, 85.4, 89.8, 95.2 |

The first gains 4 to 8% here, where a quarter was reported lost. The second is slower, since a copy and its reader are more work for
two cores and there is no traffic to pass. It makes 32 system calls for each call, as 0.6 did, and 27 without. Neither was timed on a
quiet host or under routine traffic.

## `rate-50k` is still about 10% below 0.5

3628c505 and 50c8f656 with that day's fixes of depth ran in turn on a quiet host of 32 cores. Thousands of records a second:

| Round | 0.5 | Now |
|---|---|---|
| 1 | 1,021, 1,094, 1,088, 1,068, 1,089 | 1,032, 924, 912, 1,033, 945 |
| 2 | 921, 883, 865, 940, 851 | 772, 773, 770, 732, 830 |
| 3 | 832, 963, 841, 971, 964 | 962, 831, 882, 1,016, 904 |

The host has no instruction counters, so these are CPU-nanoseconds for a record, from a sampled run in each round.

| | 0.5 | Now |
|---|---|---|
| The receiver's control thread, which is full | 1,102, 1,522, 1,216 | 1,291, 1,519, 1,328 |
| The sender's | 1,017, 1,354, 1,121 | 1,101, 1,302, 1,133 |
| The receiver's workers | 1,848, 2,596, 2,049 | 2,248, 2,871, 2,595 |
| Both ends' movers | 5,372, 6,664, 5,676 | 5,382, 6,408, 5,503 |

| In the receiver's control thread, round 1 | 0.5 | Now |
|---|---|---|
| The kernel | 147 | 158 |
| `Lookahead::Scout::advance` | 202 | 249 |
| `erase_if_unused` and `finished_in`, in `Deliveries::settle` | 62 | 109 |
| `hand_out`, `Operation::sleeper` and the pool's push | 16 | 39 |
| `receives_for`, which was inlined | | 21 |

So it is not system calls, and not the tests that the fixes added: `earlier_session_of` has 5 ns. Most of it is in functions that have
hardly changed and that miss the cache. A turn may release 1,024 bundles of 64 records, and then walks them to settle, to stamp, to hand
out and to show. The last two walks are new. My guess is that each walk finds them evicted.

**A trial did not bear that out.** [The switches](patches/rate-and-call-trials.patch) ran beside 0.5 in three rounds of three runs, by `trial/build`
and `trial/all`. The rounds' medians were 871, 756 and 591 unchanged, and 826, 895 and 660 for 0.5. No switch beat the unchanged code in all three,
and leaving out both new walks gave 802, 711 and 629. The host was noisy in the last two rounds. In the same runs an ordinary `call` took 158 to
190 us without its lanes and 146 to 165 with them. An urgent one took 169 to 354 without, and 193 to 641 with: so its copy costs time if no traffic is there to pass.

| Switch | Trial |
|---|---|
| `TR`, `TS` | Deliver after so many receives or sends have been released |
| `TN` | End the turn after so many notices |
| `TH`, `TW` | Leave out the walk of `hand_out`, or of `JobLine::show_own` |
| `TB` | Prefetch only the start of a buffer |
