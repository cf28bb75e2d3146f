# Graphs that are bound by a hub's tiles

## The problem

`popular-tiles` took 1.46 to 1.84 s over a bound of 1.11 on 8 ranks at 10 Gbit/s, and 4.1 to 4.3 over 3.02 on
32 at 1 Gbit/s. It was also the only such graph that had been run. Five more shapes were written for 8 ranks,
all with Zipf's law. [The guide](../journal/figures-before-0.6.md#the-store) describes them and has the results.

The tool was a log at the owner of each transfer's begin and end. In 16 slices of the run it shows how much
of the hub's link went to first copies and to repeats, and what each rank received.

## What was wrong

*Slow* figures are from three shared cores, with links of 100 to 500 Mbit/s and tiles scaled to match.
*Quiet* ones are three runs on an idle virtual machine of 32 cores.

| Finding | Change | Gain by itself |
|---|---|---|
| The runner dropped a tile after its last local use. The ranks behind then found their relays empty, and the hub sent it again: 197 failed chunks, and half of its link in repeats | It keeps half of `--memory` unpinned. A quarter still left 6 to 17 failures | *small*, slow: 2.89 to 1.83 s over a bound of 1.61. Quiet: 1.27 to 1.42, then 1.16 to 1.27 |
| Tiles under 1 MB were sent to each rank. With tiles of up to 26 MB on 32 ranks, they were over half of the hub's bytes | They are relayed from 128 KiB, if that saves 1 MB | Not timed |
| The first dozen chunks' time passes before all relays are busy | Up to 256 chunks, of at least 1 MiB | 32 ranks, quiet: 4.28 to 4.53, then 4.14 to 4.30. None on 8 |
| Three chunks that share a link delay each hop | Two, if they are large | 32 ranks: then 3.93 to 4.12. None on 8 |
| The peers' memory was warm, and the store's was not | `warm_bytes` | Within the noise: 1.56 to 1.63 s cold, and 1.56 to 1.62 warm. On a busy hypervisor, one pair was 4.20 and 2.07 |
| A receiver with a tenth of the link still fed its first chunks | A rank feeds none that has four times as many | The last healthy receiver of a multicast: 1.8 to 2.3 times its usual time, then 1.1 to 1.3. Healthy swarms did not change |

## What did not help

An all-to-all gets only about 70% of the links from the transport, and a ring over 90%
([spreading-the-window.md](spreading-the-window.md)). So the guess was that relays in a ring would close the gap.

| Quiet, in seconds | `-8x4` | *small* | *steps* | `-32` |
|---|---|---|---|---|
| 256 chunks and a window of 3 | 1.50 to 1.60 | 1.25 to 1.29 | 1.22 to 1.34 | 4.14 to 4.30 |
| A window of 2 at every size | 1.41 to 1.72 | 1.18 to 1.54 | 1.30 to 1.58 | 3.93 to 4.12 |
| Of 1, in one run | 1.62 | 1.51 | 1.63 | 4.30 |
| Only from the previous rank of the ring | 1.54 to 1.74 | 1.29 to 1.41 | 1.40 to 1.43 | 4.07 to 4.34 |
| From others too, if both ends are idle | 1.53 to 1.68 | 1.31 to 1.32 | 1.34 to 1.50 | 4.05 to 4.18 |
| The same, but only once the owner has no other block | 1.50 to 1.66 | 1.26 to 1.31 | 1.37 to 1.42 | 4.26 to 4.33 |
| No chunk under 1 MiB, and a window of 2 | 1.42 to 1.65 | 1.21 to 1.34 | 1.30 to 1.35 | 3.95 to 4.12 |
| No checksums of the store's own, in one run | 1.56 | 1.25 | 1.23 | 4.14 |

A higher priority for the owner's chunks was worse on slow links: 2.17 s against 1.88 with three hubs.
Relays then starve, and their work piles up at the end.

## On a quieter host

The guide's figures are from a host whose hypervisor kept Landfall's runs waiting for 84 to 141 CPU-seconds each, and the
peer's for 11 to 21. These, with seed 7, had far less in most runs. They are from two series, before the last changes.

| Seconds | `-8x4` | `-32` | *three* | *steps* | *small* | *busy* | *late* |
|---|---|---|---|---|---|---|---|
| Bound | 1.11 | 3.02 | 0.54 | 0.58 | 1.00 | 1.02 | 1.00 |
| Landfall | 1.41 to 1.72 | 3.93 to 4.12 | 0.76 to 0.79 | 1.22 to 1.34 | 1.25 to 1.29 | 1.70 to 1.80 | 1.61 to 1.73 |
| UCX with a chain | 2.02 to 2.10 | Over 40 | 1.24 to 1.28 | 2.10 to 2.21 | 1.14 to 1.17 | 2.17 to 2.26 | 1.65 to 1.91 |

## What is left

- **Check first:** one tile of 64 MiB to 63 ranks took 1.63 transfers in its only run, on the busy host. It took 1.43 before
  this work, and the aim is 1.5. Its chunks are just large enough for the window of 2, which may be the cause.
- **On 8 ranks the hub's link carries 75 to 85%,** with chunks always waiting for seven receivers. Relays use
  only 40% of theirs. That is the transport's sending to many, and it is why UCX's chain wins on *small*: its
  hub keeps megabytes in each socket. Look there first, and not at the plan.
- **On 32 ranks the hub reaches 95%.** The ranks that want every tile need all of their links. They lose
  about 0.4 s while the relays fill, and never catch up. Windows that span all of an owner's blocks would
  let it favour them. That was not built.
- Relaying costs each rank 1.2 cores at 10 Gbit/s, which is the gap on *busy*.
- A relay that crawls, but still confirms probes, is kept for as long as other blocks arrive.
