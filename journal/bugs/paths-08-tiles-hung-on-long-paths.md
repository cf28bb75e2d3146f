# A tile hangs on a long path that drops or damages large packets

**Found** by a model-made sweep of round trips in the simulator, after one tile of `LongPath` was still pending at 29 s. c8457b1c has both causes.

**Causes.**

- A stream was overtaken only after a silence of three dials, or nine round trips. But a silence of 7.7 s with no fault cleared its clock, as a wait for
  the sender. At a round trip of 1.5 s that always came first, so no verdict ever did. On real processes the send was pending after 90 s.
- After damage, a chunk is sized to take 0.2 s. The round trip counted as time spent on its bytes, so from 0.4 s on, chunks could get smaller than a packet.
  They passed, and the tile crawled. This was the tile of `LongPath`. It showed only in the simulator: three real runs, at 0.4 to 1 s, failed within 22 s.

**Fix, not shipped.** [The patch](../patches/tiles-end-on-long-paths.patch) ends the hang, but fails a few tiles that arrive without it. See the last section.
After 7.7 s of silence, a dial's round trips no longer count, and the clock is cleared only two dials later. A chunk's time leaves out the round trip.

| Simulated round trip, s | 0.2 | 0.4 | 0.8 | 1.0 | 1.2 | 1.5 | 1.9 |
|---|---|---|---|---|---|---|---|
| Error if dropped, c8457b1c | 11.2 | 12.8 | 18.0 | 21.7 | none | none | none |
| Before | 10.4 | 12.5 | 17.6 | 21.3 | 25.0 | none | none |
| After | 10.4 | 12.5 | 17.6 | 21.3 | 40.4 | 40.7 | 50.7 |
| Error if damaged, c8457b1c | 7.7 | none | none | none | none | none | none |
| Before | 7.8 | none | none | none | none | none | none |
| After | 7.8 | 8.5 | 12.5 | 15.5 | 22.0 | 27.1 | 33.9 |

"None" is within 65 s. In 570 runs from 0.1 to 1.98 s, every tile now fails within 60 s. That is still late.

**What failed.** Leaving out a dial's round trips from the start gives 27 s at 1.5 s. But it loses the peer in `tile_meets_two_spells_of_damage`, even
without the rest of [the patch that was undone](../patches/tiles-fail-sooner-on-long-paths.patch).

**Tests.** `paths/tile_never_fails_on_a_long_path` is expected to fail. It holds in 20 of 20 runs with the patch, which also has `LongPath` time tiles again.

**Cost of the patch.** One `getsockopt` for each new stream. Of 12,000 fresh schedules each, 0 ordinary ones, 16 of flows and 1 of bundles fail, before and after.
Of [3,000 pairs of hiccups](paths-09-two-hiccups-on-a-long-path.md), 232 lose a peer before and after, three of them different ones.

**Why it is not shipped.** With the patch, one run of the cluster, unit, script and seed tests passed, and the script held in 20 of 20 more runs, with errors after
about 41 s. Of 8,000 fresh schedules each, the same 4 ordinary ones, 9 of flows and 1 of bundles fail with and without it. But their round trips are too short
to reach the new rules. So ordinary schedules were run again with a fixed latency. Many then break a rule on either code, since the rules assume short paths.

| Round trip, s | 0.08 | 0.3 | 0.6 | 1.2 | 1.8 |
|---|---|---|---|---|---|
| Schedules | 1,500 | 1,500 | 9,500 | 9,500 | 9,500 |
| Failing without the patch | 6 | 28 | 617 | 2,413 | 3,653 |
| Failing with it | 6 | 28 | 617 | 2,412 | 3,656 |

That is no gain, and five seeds fail only with it, each by a false error. In 930005627, at 1.2 s, the faults are over after 0.14 s, and yet a tile fails with "no progress
for 30.9 s". All five have sockets of 300 bytes. They were not traced further, so the patch may only have shifted their timing.
