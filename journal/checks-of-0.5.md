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

## Later checks, all on crowded cores

| Check | Commit | Result |
|---|---|---|
| Ten minutes of each new fuzzer, after its last find | d8a19dc4, or just before | Inputs: `resume` 3,081,149, `metrics` 658,163, `roll_call` 521,502, `part` 453,261, `status` 66,137, `gathering` 16,982, `relay` 6,390, `collectives` 2,581, `saving` 876 |
| The 116 earlier scripts that held on c8457b1c, on two cores | 7a1ef2d0 | 112 hold, and three need four cores. `exit-and-unload` failed: after a receiver's `_exit(0)`, its sender may get `unknown`. That took 33 of 600 jobs, and 43 of 600 on c8457b1c |
| The examples of c8457b1c | 7a1ef2d0 | All build. Seven were run, and gave 0. Tomography and the two that use MPI were not run |
| The 183 scenarios, two or three at once on four cores | e26b4656 | 165 hold, 15 fail, one was broken and is mended, and two were stopped |

The scenarios that failed were `a_rack_is_cut_off`, `half_a_million_pending`, `quiet_links_are_cut.64_ranks_no_relays`,
`records_stay_prompt_while_a_quarter_dies`, two each of `ranks_are_starved_of_cpu`, `every_rank_calls_every_other` and
`two_hosts_and_then_rank_zero`, three of `a_large_allreduce_matches_a_ring`, a straggler's `slow_link`, and
`tiles_get_their_share_of_a_link.at_the_sender`. None is traced.

## The last checks, on crowded cores

| Check | Commit | Result |
|---|---|---|
| `everything/whole_record` | 0df62bc1 | 31 of 31 hold, with 35 million checks and 1,001 faults. With pauses of 1.6 s, 12 of 13: the other had kills under a profile without them. All eight planted faults were caught |
| `ledgers/c_record` and `journals/short_jobs` | 0df62bc1 | 33 of 34, and 107 of 109. One found `blames/restart_races_an_old_log`, and two were still saving when the harness gave up |
| Those three checks again | The library of 61684019 | 12 of 12 each |
| The documents of c8457b1c | 0df62bc1 | All ten examples build and run, and so do the 37 of 41 blocks that were tried |
| 294 random graphs of 0.4, as files and parts, resumed on 1 to 6 ranks | 0df62bc1 | No digest was wrong |
| Backups of running jobs, and folders of killed ones | 0df62bc1 | 533 and 121 resumed rightly, of which 316 were of 0.4. 14 backups were refused, and two of 0.4 had no seal and gave `fresh` |
| Fresh schedules from seed 52000000 | f65e821c | 16 of 100,000 ordinary ones fail. Of 12,000 each, 9 of flows do, 6 of bundles and none of views. They are 21 `error_deadline`, 5 `healthy_pair` and 5 `no_stall`, and none is traced |
| About 84,000 repeats of the timed tests | 0df62bc1 | [bugs/](bugs) has the causes that were mended. `Flood.OfRevocationsBehindABusyControlThread`, `SlowRecords.ManyShortFaultsInARow` and `Failure.OfAPathThatSwallowsTilesButPassesHeartbeatsIsNoticed` failed once each, far above CI's load, and are unchanged |
