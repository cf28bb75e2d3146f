# What the fixes of 0.6 cost

3628c505 against 7f8e1520, alternately, on 32 cores of AMD EPYC with Linux 6.18. No row differs by more than its runs do.

## Nine runs of each, on a quiet host

| Median (range) | 0.5 | After the fixes |
|---|---|---|
| `rate-1k`, million a second | 0.82 (0.69 to 0.87) | 0.83 (0.75 to 0.84) |
| `rate-50k` | 0.99 (0.89 to 1.03) | 0.95 (0.86 to 1.04) |
| `rate-3-senders` | 0.97 (0.83 to 1.05) | 0.91 (0.81 to 1.02) |
| `rate-1k` on a queue of the program's own, with no workers | 0.77 (0.56 to 0.85) | 0.76 (0.63 to 0.89) |
| `lsqr-small`, ms | 1.32 (1.23 to 1.42) | 1.30 (1.24 to 1.51) |

## Four runs of each

The hypervisor took 0.6 to 2.1 cores during the first two runs of 0.5 and the first of the new code, which are marked.

| Every run | 0.5 | After the fixes |
|---|---|---|
| `seismic-8x4-long`, s | 8.82*, 5.79*, 5.86, 5.80 | 6.99*, 5.79, 5.83, 5.79 |
| `cg-8x4`, s | 2.28*, 1.80*, 1.68, 1.71 | 4.12*, 1.67, 1.67, 1.65 |
| `popular-tiles`, s | 1.36*, 1.30*, 1.33, 1.37 | 2.24*, 1.35, 1.31, 1.36 |
| `chain-record`, s | 1.21*, 1.01*, 0.895, 0.947 | 3.04*, 0.945, 0.896, 0.930 |
| `tiles-10g`, p99 in ms | 2.95*, 31.5*, 0.865, 0.522 | 4.10*, 0.437, 1.17, 0.846 |
| `bulk-4m`, GB/s | 8.76*, 4.59*, 9.70, 11.3 | 9.49*, 8.25, 8.93, 11.0 |
| `start-512`, s | 0.748*, 0.878*, 0.704, 0.720 | 0.722*, 0.749, 0.827, 0.730 |
| `lsqr-large`, ms | 10.0*, 18.7*, 10.4, 9.06 | 10.1*, 9.78, 10.3, 9.37 |

The gate's other rows were not run.

## To watch

- `rate-50k` and `rate-3-senders` are 4 and 5% lower at the median, inside the noise. `ThreadPool::push` and each callback
  do a little more than they did.
- A queue of the program's own that gives no `worker_count` of two or more is now wrapped in a `WatchedQueue`, so that
  `block_on` knows whether earlier callbacks have returned. That costs two allocations for each batch, and three atomic
  operations for each job. It did not show above, where one thread runs every job. With many workers those operations
  share cache lines, which was not measured. The mend of the ready queues should remove this.

## Checks on 7f8e1520

All of `.ci/run` passed in a clean clone on a quiet host: 13,165 passed and 103 were skipped, in 2,169 s. The builds took
276 s of that with a partly filled ccache, and clang-tidy had little remembered.

Of the scenarios in `names`, `recovery`, `history` and `incarnations`, 60 of 64 hold. The other groups, the heavy tests and
the fuzzers were not run.

| Scenario | What it showed |
|---|---|
| `recovery/two_hosts_and_then_rank_zero`, both forms | **A regression.** A lost host of four ranks with a spare costs 17.8 s, against a limit of 12. Without a spare it costs 9.4 s. The difference matches the replacements' new wait of 8 s, which begins only at the retirement |
| `history/random_load.all` | A replacement for rank 0 was refused, since only one of two ranks was known to run. The rule demands that, so the harness probably needs to declare its kill. This was not traced further |
| `recovery/random_kills.in_memory` | No verdict: the graph ended before its last kill |

The main job on 64 hosts gave the right digest under both keepers. Under `landfall keeper` its script holds. Under the
launcher it again reached no verdict, and this time the log shows why: the larger side finished the graph during the cut,
before any new view. That script needs a longer graph.
