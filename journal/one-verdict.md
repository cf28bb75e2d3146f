# One verdict on a path

A model-made review proposed one clock for each peer and direction, which only the arrival of message bytes restarts, as the only verdict.
I built [that](patches/clock-without-evidence.patch), and a rule that has one clock but still wants evidence. The second shipped.

Each cell has the schedules that were late, and those that lost a healthy peer, by their first violation. The seeds start at 61,000,000.
All columns have the [stricter rule](bugs/R66-detours-were-not-timed.md) for detours. The clock of 9 s was allowed 10 s, and the others 8.

| Schedules | Before | Clock alone, 7.5 s | Clock alone, 9 s | Shipped, at 6ac7f6f9 |
|---|---|---|---|---|
| 100,000 ordinary | 25, 3 | 125, 44 | 73, 29 | 15, 1 |
| 100,000 of flows | 135, 10 | 347, 46 | 231, 30 | 103, 6 |
| 100,000 of bundles | 32, 5 | | | 9, 5 |
| 200 large | 3, 1 | 3, 20 | 1, 13 | 3, 0 |

I tuned on seeds from 52,000,000, but read the first column's false losses and half of its stalls while designing. Of 5,000 schedules of views,
one failed before and three after, with changes to the keeper in between. Those were not traced.

The clock alone had one attempt and no tuning. It stopped for a dial's wait in line and for a peer's flow until the first fault, but not for a tile's dial
that waits. It cannot tell a busy peer from a bad path, and it left each tile a fresh clock after its announcement. Failing 2^20 receives stays
within 10 s after a stopped peer's verdict. That was not measured after a repair has held a verdict until 9 s.

What helped was better knowledge of progress, in [three](bugs/verdict-01-acknowledgements-behind-records.md)
[separate](bugs/verdict-02-repair-cut-short.md) [ways](bugs/verdict-03-each-step-had-its-own-clock.md).

## What remains, by kind

| Kind | Why |
|---|---|
| A second fault takes the only relay, or hides the deciding attempt | This is most of the late schedules that I read. The new trouble needs three faults of its own |
| Large packets are dropped on a long path, or between slow hosts | An attempt waits four round trips before it has overtaken, and starts once in ten. Errors take 12 s at 0.2 s, and 20 to 40 s at 0.8 s, as they did before. A busy peer looks the same until it answers |
| Only handshakes pass, and then they stop | They prove that the peer runs, and no notice gets through |
| More bad paths than sockets, as in large seed 7114, whose dial was made twice in 11 s | A path must be tried before and after a hiccup's 5 s, and an attempt holds a socket. So for any speed, some number of paths is too many. Judging the untried ones loses healthy peers |
| Large seed 7136 | It is the second kind. Seed 7040 is not late: it keeps dials to dead hosts open behind a proxy |
| Noise on a link of 2,500 B/s | A record has one checksum, and more would cost every healthy message |
| Resets come more often than a starved rank can connect | Nothing moves for 12 s, and a repair that makes no headway must fail within 10 |
| Two outages with no time to reconnect between, or a round trip of over 2 s | For 10 s nothing tells them from a lasting cut |
| A `readmit` whose replacement joins late behind a bad link | The path is not tried until the join ends. A deadline from the post [failed healthy ones](last-late-errors.md) |
| A replacement takes a peer that has just closed for lost | It is gone, but the news did not arrive |

## Three promises that were weakened

- **Errors under a small CPU quota.** The threads that judge wait for the quota too. [Two cures](last-late-errors.md#a-tenth-of-a-core) have failed, and for
  any margin some quota is too small. On cores that also ran the simulator, an error took 20.5 s with a tenth of a core, and 10.1 s with half.
- **A buffer in a page fault.** A completion promises that the buffer is not touched again, and the kernel finishes its copy when the page comes.
  Failing in time would break that. StarPU's late failure of a handle that is not ready has
  [a similar reason](bugs/R45-late-starpu-handle.md).
- **Small messages behind a large one at a subscription.** A message as large as the limit fits only when nothing else is held. If small ones may always
  pass, it never arrives. If it is let in regardless, the limit is broken. So they must wait for as long as the program holds the room.

## After the changes for long paths

Late errors and false losses in 100,000 fresh schedules of each kind. The later count was taken before the part for tiles was undone.

| Schedules | e26b4656 | After |
|---|---|---|
| Ordinary | 12, 0 | 13, 1 |
| Flows | 103, 10 | 83, 4 |
| Bundles | 17, 0 | 18, 0 |

Six more broke other rules. Four `no_hang` look like a crawl with a window of 256 bytes, and one `matching_order` like a pause. One `settles` is untraced.

## Later attempts that did not ship

| Attempt | Result |
|---|---|
| The earliest verdict at 6.6 s again | Of 134 seeds that had failed, 60 still did, against 79. But two `FalseLoss` scripts lost a healthy peer |
| [Two failures decide among busy hosts too](patches/two-failures-among-busy-hosts.patch) | With a turn every 0.2, 0.3 and 0.5 s, a tile's error took 9.5, 12.4 and 21 s, against 11.5, 14.8 and 44. It is still late, and needs less evidence where healthy peers are lost most |
| [A trial among busy hosts starts the clock afresh](patches/busy-trials-restart-the-clock.patch) | A dozen detours at once lost a peer in 1 of 18 runs, against 4. By reading, a call back that passes would then delay the error of a path that drops large packets |
| A tile's clock keeps an earlier trouble of its announcements | 77 of those seeds failed, against 79 |

Both patches were measured on top of [the first rule for long paths](bugs/paths-02-long-paths.md).
