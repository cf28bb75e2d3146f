# Copying tiles

`bulk` aims to be level with UCX on four threads. Three of Landfall's four move bytes, and the sender's
three are full while the receiver uses two. A profile of `bulk --case 64m` at 13.9 GB/s, both ends together:

| Samples | Where |
|---|---|
| 3,188 | CRC32C. The sender's is the first to touch the tile, and so waits for memory |
| 2,492 | The receiver's copy |
| 1,517 | The kernel clearing the pages of the sender's socket buffer |
| 1,392 | Leaving spin locks with interrupts off, where wake-ups and timers are counted |
| 1,083 | The sender's copy |

Two designs remove the sender's copy and its pages. Two runs each, in turn, on a host of 32 AMD EPYC cores:

| Design | 4 MB, GB/s | 64 MB | CPU-s/GB at 64 MB |
|---|---|---|---|
| Copy (**kept**) | 13.0, 13.2 | 12.9, 9.6 | 0.38 |
| [`MSG_ZEROCOPY`](patches/zero-copy.patch) | 6.4, 7.3 | 8.1, 9.0 | 0.48 |
| [`vmsplice` and `splice`](patches/splice.patch) | 12.8, 13.0 | 13.3, 14.9 | 0.31 |
| UCX, sleeping, four threads | 15.5, 16.3 | 14.2, 16.8 | 0.40, 0.46 |

- **`MSG_ZEROCOPY`** still copies when the packet stays on the host. Between nine virtual machines, with eight
  senders, it gave 7.59, 7.26 and 7.30 Gbit/s against 7.26, 7.61 and 7.76. Their tunnels are the limit and copy
  anyway, so a real card may differ.
- **Splicing** saves a third of the sender's CPU, and the receiver becomes the limit. It lost because the kernel
  keeps the pages after a send has failed, so what the application next writes there could still be sent.
- **Chunks of 256 KB,** to stay in the second-level cache, were slower at 4 MB and no faster at 64.

In a later sweep of single runs Landfall moved 14.9 to 18.4 GB/s from 512 KB up, at 0.27 to 0.34 CPU-s/GB from
2 MB. Beside it UCX moved 19.4 at 4 MB (Landfall 15.4) and 14.1 at 256 MB (14.9), at 0.36 and 0.42. So the target
is met for CPU and missed for rate. Three doublings lost 10 to 14% in that sweep, which is within the spread of
repeated runs.

Three sweeps at 21b4d1e had these medians in GB/s, from 4 KB to 256 MB: 3.4, 3.5, 3.5, 6.6, 8.8, 8.9, 8.4, 13.0, 11.8,
13.6, 13.8, 14.2, 12.7, 15.2, 13.8, 14.3 and 12.9. The runs at 16 MB alone were 14.8, 11.4 and 12.7.
