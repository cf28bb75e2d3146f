# The last late errors, and a host that loses one of two networks

The reasoning here is model-made. Real processes ran on four cores of a crowded machine.

## A host that loses its first network

In `routes/losing_either_network_fails_nothing.first`, the host that is left with one link should receive at 0.7 Gbit/s or more.
One run had given 0.69, which looked like a near miss. In fact each run settled either near 0.95 or far below.

| Variant | Gbit/s, each run |
|---|---|
| Before | 0.69, 0.28 |
| A link that is both the route and a stripe counts once. All below have this | 0.96, 0.46, 1.00, 0.27 |
| A peer's least round trip outlasts its streams | 0.38, 0.97, 0.93, 0.73, 0.69, 0.98, 1.00, 0.40 |
| A sender reports no wait while its window counts other receivers | 0.31, 0.98, 0.26, 0.73, 0.37, 0.97 |
| A sender reports no wait while others have chunks in flight, even overdue ones | 0.75, 0.31, 0.57, 0.97, 0.87, 0.86, 0.81, 0.98, 0.26 |
| **That, and the least round trip** | 0.82, 0.93, 0.95, 0.97, 0.89, 0.89, 0.97, 0.97 |
| The same after senders began to choose their flows, with a whole test suite on the same cores | 0.70, 0.84, 0.64, 0.64, 0.76, 0.79 |

I logged only the last of those runs. Its wire limits stayed at 128 KB, and all links fell short together, so I put that row down to the crowding.

The first guess was wrong, though the double count was real. `ss` then showed a standing queue of 7 ms on the host's way *out*, in which
its own grants waited. Its three receivers kept that queue up in two ways, and either was enough, so each fix alone looked useless.

- All their streams were new, and had been opened under load. They measured 0.3 to 3 ms for a path of 0.01 ms, and got wire limits of 0.7 to 2.4 MB in place of 128 KB.
- The sender said that it had no rivals, since a stream with a deep socket stops counting once it has written. So each receiver took the
  other two for another program, and raised its limit to over 3 MB.

The cost is that a path which grows longer while tiles flow without a break is found out only as a foreign queue is.
The kernel's own minimum already lasted five minutes.

## Simulated seeds

| Seed | Cause | Outcome |
|---|---|---|
| Large 15 | It was blamed on the cheaper heartbeats. But a replacement's join took 7.6 s, and a `readmit` got its verdict, on the silence of the vacant rank, in the very turn that brought `ready` | The wait starts afresh when the replacement becomes known. A join of over 8 s still fails an early `readmit`, as promise 3 demands |
| 9137 | A connection stayed dead after the path had healed. The peer's long silence had left no fault, so the redial came with the patience of a first trouble, after 1.2 s | A trouble that has outlasted a hiccup is retried after 0.5 s |
| 18123 | A notice of loss that comes with a handshake waited 0.5 s for its reason | The reason is sent at the next tick, and the notice waits 0.2 s unless the handshake was slow |
| 3815, 12143 | Sockets hold 300 bytes and a rank gets a turn every 0.5 or 0.7 s, so its acknowledgements wait for seconds behind its records, between resets | Open. Waiting four measured turns before a redial changed neither seed, nor any known issue: the measure takes seconds to grow |
| 17678 | Swallowed connections delay a tile's announcement by 1.5 s, and only then does the tile's own timer start | Open, at 8.24 s |

Two more stay open, and now have tests.

- **A `readmit` gets fresh time when its replacement has joined.** One deadline from the post would let a hiccup just after a slow join fail it,
  together with the `readmit` that the program or its views post on `ready`.
- **A swallowed dial that cannot be asked about** does not wait until the path heals, as was thought. In every late case of a sweep that I looked at, the send failed after 13.2 to 14.7 s:
  7.7 s after the moment in which the peer had been heard. Giving up a suspect whose stall is 9 s old would end it sooner. I did not build that, since a
  healthy pair that waits for a socket among starved hosts looks the same.

## A tenth of a core

`stress/ranks_are_starved_of_cpu.a_tenth_of_a_core` still fails. I guessed that the progress threads use more than their fair share among 192 busy
threads, and that a higher priority would do where a process may take one. Each row is one run.

| Nice value | Slowest error, s | Healthy peers lost |
|---|---|---|
| 0 | 19.5 | Yes |
| 0 | 11.8 | Yes |
| -20 for `lf-health` and `lf-control` | 21.4 | Not recorded |
| -20 for all of Landfall's threads | 19.2 | No |

With 88 times the weight, Landfall's threads still got only a tenth of the quota, and verdicts on 7.7 to 10.1 s of their own running time came after 13.0 to 19.2 s.
So they probably wait for the quota and not for their turn. Priority does not bring the errors in time. [Counting those waits](bugs/085-late-errors.md#a-small-cpu-quota) was not enough either.
