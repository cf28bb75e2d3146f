# Measuring a fat rank

## The problem

The user's node has 32 cores, and every benchmark had ranks of 4 cores, or one peer. A model-made trial at 3628c505 put
a rank of 24 cores among 16 thin neighbours, and found that tasks of 150 us took twice as long as their work. One thread
did 6.4 us of serial work for each record in and out. `landfall bench fat` makes that trial a scenario, so that the gate
and the peers run it too.

## Choices

- **Tasks run in the callback of their last input,** and not under the graph runner. Its scheduler has limits of its
  own, which `graph --case star-fat` measures.
- **The default queue is `ThreadPool`,** since users have that. It is itself a limit, so `--queue ring` is there to show
  a system without it. The floor uses the ring.
- **The floor is bare TCP with no checksum for records.** A floor with checksums would be easier to reach. Its
  neighbours echo raw bytes in order, so it needs no header or matching, and is a third of the trial's prototype in
  size. It gives the prototype's figures: 227 against 235 at 150 us, and 642 against 634 at 50 us.
- **The peers may choose a lane by peer.** The trial only had lanes by tag, which leave a runtime with one tag on one
  lane. Lanes by peer lead in most cases.
- **A recovery is a real one:** a rank is killed, and the others go on in the next view.

## The start of the work

Thousands of records a second each way. Medians of three alternating runs on 32 cores of AMD EPYC, Linux 6.18, with the
engine of 3628c505. Each peer has its best set-up of `bench/results/trials/fat.json`, and runs on `ThreadPool`.

| Case | Landfall (range) | On the ring | Floor | UCX (range) | ZeroMQ | Open MPI |
|---|---|---|---|---|---|---|
| `150us` | 114 (104 to 144) | 83.8 | 227 | 134 (109 to 160) | 130 | 58.2 |
| `50us` | 70.7 (69.2 to 85.7) | 111 | 642 | 86.3 (86 to 107) | 85.2 | 69.3 |
| `300us` | 108 (98 to 108) | 113 | 121 | 97.3 (90.8 to 98) | 95 | 65.3 |
| `1ms` | 36.3 (35.6 to 36.4) | 36.9 | 37 | 35.7 (34.4 to 35.9) | 35.3 | 35.4 |
| `20ms` | 1.88 (1.87 to 1.89) | 1.87 | 1.89 | 1.89 (1.87 to 1.89) | 1.89 | 1.85 |
| `2-peers` | 178 (138 to 182) | 207 | 242 | 159 (129 to 160) | 151 | 73.4 |
| `64-peers` | 88.4 (79.4 to 92.6) | 77.5 | 228 | 164 (154 to 168) | 145 | 71.4 |
| `shallow` | 136 (131 to 148) | 86.9 | 235 | 144 (142 to 146) | 139 | 70.5 |
| `32k` | 43.4 (42.8 to 43.5) | 37.3 | 110 | 87.6 (85.8 to 87.7) | 60.2 | 31.1 |
| `blocks` | 20.3 (20 to 21.6) | 17.9 | 24.7 | 24 (20.3 to 24.2) | 18.5 | 9.42 |
| `blocks-12-cores` | 12.9 (12.5 to 13.4) | 13 | 15.6 | 14.4 (13.2 to 14.7) | 13.1 | 7.76 |
| `tiles` | 104 (95.2 to 106) | 80.3 | 200 | 118 (110 to 122) | 57.8 | 67 |
| `one-tag` | 120 (118 to 126) | 93.5 | 236 | 148 (102 to 150) | 135 | 71.5 |
| `one-tag-one-peer` | 136 (104 to 140) | 96.9 | 240 | 86.8 (72.6 to 91) | 90.2 | 52 |
| `recovered` | 136 (111 to 138) | 100 |  |  |  |  |

| Also | At 150 us | At 50 us |
|---|---|---|
| UCX on the ring | 176 (162 to 185) | 324 (261 to 325) |
| ZeroMQ on the ring | 166 (139 to 187) | 130 (116 to 144) |
| `ThreadPool` with no network, workers busy | 65% (56 to 81) | 11% (9 to 12) |
| Landfall's cores outside tasks, and the floor's | 2.7 and 2.3 | 1.1 and 3.8 |

`star-fat` takes 2.30 times its work on Landfall (1.98 to 2.88), 2.21 on ZeroMQ and 2.51 on UCX.

- In `tiles`, the floor kept up the 25 Gbit/s. Landfall had 22, UCX 21, ZeroMQ 25 and Open MPI 3.
- **`ThreadPool` holds every system back,** and at 50 us it is the only limit that shows. So the peers must be tuned
  again once it is mended. Their figures on the ring are the ones to beat.
- Landfall is slower on the ring, as in the trial: a saturated control thread pays for waking the workers.
- `32k` is the worst case, at half of UCX. The trial did not have it.
- The recovery's cost, 14% in a ping-pong, is lost in this case's noise while the engine is saturated.
- With `blocks`, even the floor keeps the workers only 71% busy, since the tasks wait for their few echoes. It needs
  more in circulation before it can judge a target of 1.05.
- Saturated rows differ by up to a third between runs, while the floor's differ by under 10%. The host kept the machine
  waiting for 0.2 to 0.7% of its CPU time.

## With shards and the new ready queues

Thousands of records a second each way, from three alternating runs of b12d0ef8 and 98898b1e on a quiet host. The peers ran on the new
`ThreadPool`, in four of their set-ups and not a full tuning. The best was UCX asleep on 8 lanes by peer, or within 2% of it.

| Case | Before | After (range) | Best peer | Floor | Target |
|---|---|---|---|---|---|
| `150us` | 139 | 212 (209 to 220), on 3.3 cores | 182 | 235 | 225 on 3, missed |
| `50us` | 81 | 465 (465 to 468) | 337 | 637 | 560, missed |
| `64-peers` | 82 | 210 (209 to 212) | 182 | 225 | 200, met |
| `32k` | 41 | 93 (92 to 94) | 97 | 110 | |
| `tiles`, and their Gbit/s | 99, 23 | 154 (130 to 162), 20 (18 to 24) | 163, 25 | 203, 25 | 195 at 25, missed |
| `one-tag` | 122 | 183 (172 to 187) | 183 | 235 | |
| `one-tag-one-peer` | 133 | 136 (118 to 138) | | | |
| `recovered` | 134 | 217 (215 to 218) | | | No slower, met |
| `1ms` | 36.2 | 35.4 (35.3 to 35.7) | | | No loss, missed |
| `star-fat`, over its work | 2.05 | 1.32 (1.31 to 1.36) | | | 1.2, missed |

At 150 us we lose 0.43 of what the best peer loses to the floor. What stands in the way:

- **CPU for each record.** At 50 us, 7 of the 24 cores go to 465,000 records, which is 15 us each against a roofline of 5.1.
- **Tiles beside shards.** That row has the widest range, and its tiles do not keep their rate. It has not been profiled.
- **Long tasks lost 2%.** At 1 ms, the cores outside tasks went from 1.0 to 1.9. The cause has not been traced.

The gate's other 36 rows ran three times a side, at 4b0cafc5, with right answers. `cg-2x16` gained 14%, `rate-3-senders` 19%, and the p99 of `tiles-10g` 38%. Four rows lost:

| Row | Before | After | Cause |
|---|---|---|---|
| `early`, the receiver's growth in MiB | 28 | 64 | Probably that messages of 32 KiB now arrive unasked, and fill the early budget |
| `seismic-2x16-long`, s and p99 in ms | 5.69, 1.6 | 5.96, 4.3 | The runner no longer reserves two cores. With none the old code took 5.97, and with two the new took 5.67 (5.64 to 6.12) |
| `start-512`, s | 0.74 | 0.93 | Mostly the shards: 0.77 with `LANDFALL_SHARDS=1`, against 0.88 and the old code's 0.72 |
| `chain-record`, s | 0.95 | 1.00 | Unknown, and not the shards. A second series gave 0.93 and 0.97 (0.94 to 1.13) |

## What the trial found, for the work that follows

| Design, at 150 us and 50 us | Thousands of records a second |
|---|---|
| Four unchanged engines, by tag | 210, 398 |
| Four or eight, by peer | 203, 491 |
| A lean prototype with four shards by tag | 225, 619 |

| Change to that prototype | CPU-us for a record in and out, from 7.2 |
|---|---|
| Threads run the shards, and not workers | -0.2, with a p99 two to four times longer |
| Those threads never pause | +7.1 |
| A turn every 125 us, or every 1 ms, in place of 500 us | +2.3, -0.8 |
| Each poster writes | +7.2 |
| A staging buffer for each worker | +3.4 |
| Copying before a write, or after a read | +0.4 each |
| A confirmation for each record, and those written at once | +0.4, +2.9 |
| io_uring | 0 |
| No checksum | -0.7 |

Its roofline is 5.1 us: 2.3 for the kernel's copies and two checksums, 0.6 for system calls, about 1 for cache misses,
and 1.2 for the queue and callbacks. Two reserved cores cap tiles at 11 Gbit/s, since all movers then share one.
