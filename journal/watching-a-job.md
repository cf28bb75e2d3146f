# Watching a job

## The problem

In a model-made trial, `landfall status` put a slow rank first in 1 sample of 20 and a slow link in none.
It reported a circle of waits in 17 of 20 samples of a healthy job. There was no endpoint to scrape, and
no history. [docs/slow-jobs.md](../docs/reference/watching.md) and [docs/metrics.md](../docs/reference/watching.md#metrics) describe the result.

## How to find what is slow

| Option | Verdict |
|---|---|
| One snapshot of who waits for whom | The figures above. At any moment of a healthy job, somebody waits |
| Each peer's send latency | It includes the wait for a late receive. In the trial a slow rank looked like a slow link |
| Time every wait, always | Not built: it would tax every message for a rare question |
| **Sample each rank while an observer asks** | Chosen. Right in 160 of 160 samples on 64 ranks, 40 of them healthy |

Waiting spreads from a slow rank to all others, so the culprit is the rank that does not wait. A runtime
that posts receives far ahead always waits, so a rank also samples whether a worker is free. Links are
judged by the kernel's queues, which a late receiver does not fill.

The test program sleeps instead of computing, and its load is even. Ranks that really compute, and uneven
graphs, have not been counted. `status` now reports a circle in 0 of 20 samples of that program.

## Watching swamped a crowded host

At first every rank took 100 samples a second. A host's ranks now share 6,400. Fewer samples are
noisier, so a rank must also differ by four standard deviations to be blamed. On 4 cores:

| Ranks | 100 samples a second each | 6,400 in all |
|---|---|---|
| 256 | A screen every 1.2 s at most. One of 11 also blamed a healthy rank | Not run |
| 512 | No screen in 12 s, and later 11 ranks answered | A screen every 1.1 s at most, with all ranks |
| 1,000 | No screen | No screen |

The last row says little about `top`: 1,000 nearly idle ranks took 3.8 of the 4 cores unwatched, mostly
in `lf-health` and `lf-control`. At 512 ranks `top` itself uses 70 ms of CPU for a screen. The slow rank
was not named there, but a step took 1.7 s and the run was short, so its delay had little time to spread.

## What it costs

Five alternating runs on 32 idle cores: the median, then the worst. The parent commit ran twice in each
round, so its two columns show the noise. The trace was on through `LANDFALL_TRACE=1`.

| Row of the gate | Parent | Parent again | By default | Tracing | Tracing against default |
|---|---|---|---|---|---|
| cg-8x4, s | 2.65 2.70 | 2.68 2.74 | 2.70 2.72 | 2.70 2.76 | 0% |
| chain-record, s | 1.18 1.28 | 1.11 1.20 | 1.12 1.32 | 1.21 1.35 | +8% |
| chain-200k, s | 0.660 0.690 | 0.689 0.717 | 0.666 0.719 | 0.650 0.730 | -2% |
| rate-1k, M/s | 0.291 0.252 | 0.288 0.252 | 0.276 0.269 | 0.286 0.262 | +4% |
| rate-50k, M/s | 0.234 0.225 | 0.239 0.233 | 0.229 0.223 | 0.230 0.220 | 0% |
| bulk-4m, GB/s | 4.81 3.97 | 5.57 4.87 | 5.20 4.46 | 5.00 4.66 | -4% |

The gate finds no loss in either case. The aim of under 5% while tracing is missed on chain-record, where
the parent's own two columns differ by 6%. The cause was not looked for. These runs predate the copying
of buffers in place, and a faster message makes the trace's share larger.

Once records were twice as fast, `rate-1k` lost about 9% to tracing, in five runs on a noisy host. A profile put
1.8% of the control threads and 1% of the workers in the tracer and its clock readings, of all samples. A match now reads the clock
once in a turn and then once in 16. Five alternating pairs on a quiet host then gave +10, -2, 0, -2 and -3%, with medians of
467 and 457 thousand a second. The old code was not in that series, so the change's own share is not known.

## Long steps

With steps of 1.7 s on 512 ranks, the slow rank was not named in 25 s. A delay spreads by one hop in each step, and
had to reach the median rank. Now a rank is also compared with the two that wait for it most. One waiter would blame
whoever feeds an idle logger, and the median's lead is taken off for collectors that wait for all.

That alone would blame the wrong ranks: the slow rank's neighbours and theirs wait in opposite halves of a step,
so over 2 s each seems to hold up the next. Ranks now count how often they begin or cease to wait, and `top`
lengthens its window until most of those that wait have done so six times. It then named the rank in 8 and 9 s, and nobody in
four samples of a healthy job. On 64 ranks it named the slow rank in 40 samples of 40 on 32 cores. On three cores that other
programs also used, it named nobody in a fifth of them, since every rank's workers then look busy.

## Mistakes that a model-made review found

- The store's transfers complete on the control thread, so traces had none of them.
- The ring outlived a trace, and `--past` then showed it as the last seconds.
- The alert for a lost rank would have fired for ever in a job that retired the rank and went on.

## The chain again

Alternating runs on a quiet host, without a trace and with one. The tracer had not changed since the last series.

| Seconds: the median, and the range | Runs | By default | Tracing |
|---|---|---|---|
| `record-chain` | 9 | 0.962, 0.920 to 1.859 | 0.981, 0.911 to 1.134 |
| `cg-8x4` | 3 | 2.10, 2.08 to 2.98 | 2.15, 2.07 to 2.78 |
| `seismic-8x4-long` | 3 | 6.33, 6.21 to 6.46 | 6.28, 6.23 to 6.37 |

On three shared cores `top` named the slow rank of 64 in only 13 and 18 samples of 20, and never a wrong one. A look at such a job
showed steps of 180 ms where the slow rank needs 100, and its worker free for a fifth of the time. The cores were the limit, and not that rank.
With cores to spare it was 20 of 20 in both styles. At 512 ranks on three shared cores, at most 313 answered, and one result blamed five
healthy ranks. On 32 quiet cores all answered, and the slow one was named after 6 and 8 s.

At 1,000 ranks the first screen, which has one second of samples, blamed the slow rank's four neighbours. It now blames no rank.
