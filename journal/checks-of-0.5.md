# Checks of 0.5

All are model-made. [finds/](finds) has each test's report, and [bugs/](bugs) each fix.

| Check | Commit | Result |
|---|---|---|
| `everything/whole_record`, seeds 101 to 112 | 33c5d378 | All hold. A planted wrong byte was caught at 2af36560 |
| `folders/replay_outlives_three_faults`: 64 hosts, a paused leader, a lost keeper's host and a kill of the job | 33c5d378 | One run resumed from the last confirmed checkpoint each time, with the right digest |
| `leads/large_job_retires_the_healthy`, 512 ranks | 33c5d378 | One run went on with 511 |
| All other fault scripts but the heavy ones, twice | 33c5d378 | 231 hold, and 72 show their known issue |

## What went wrong

- Every part's first fix brought new bugs, which the next test found: eight each in checkpoints and
  the launcher, five in the adapters, and three each in the keeper and in refusals. The second tests
  found more, and those are in the known issues.
- oneTBB's spare threads were [undone](bugs/record-R14-onetbb-waiting-callbacks.md). OpenMP's stand-in
  has the same flaw after `finish`, in programs that used to hang. It should be mended or undone too.
- In 20 runs of each known issue on crowded cores, `core/handler_put_back` passed once, and is now
  marked as rare. `runtimes/mixed_barriers` failed once in its run on Debian's own StarPU-MPI, with
  no output after 12 s. That was not traced. Landfall has no part in that run, so it is now tried twice.
- The simulated views have a new excuse, `vouch_for_newcomers`. Its bug is
  `standby/lone_replacement_gets_no_view`.
- Two of 36 random runs with several keepers made no commit for 20 s after the faults had healed.
  They were not traced.

## Failures on crowded cores, after the fixes to routes

These came beside a load of 110 to 270 on 32 cores, and none is traced. On fb6e1531, the first three passed at a load of
about 80.

| Test | Commit | What it saw |
|---|---|---|
| `SynLimit.OnAHostThatAllCallLosesNobodyAndRaisesNoRate` | 421e1fbf | 833 and 803 calls for 372, under both sanitizers at the same moment. 21 later runs passed |
| `Storm.OfDialsToASlowRankLosesNobody` | 421e1fbf | One lost peer under AddressSanitizer: "no progress for 7.5 s (it does not answer)" |
| `DenseStart.OnTwoCoresLosesNobody` | 91c7e1c7 | The same, in the release build |
| `launcher/top_misses_slow_rank` | 91c7e1c7 | The slow rank was named in 3 of 5 results |
| `keeper/long_log_is_never_relearned` | 91c7e1c7 | Its 3,000 commits had not ended in time |

`everything/whole_record` failed once on seed 91112, of twelve seeds: see [the finds](finds/recoveries.md).
