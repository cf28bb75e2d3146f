# Fault scripts whose outcome changed

A model-made check ran two sets of model-made fault scripts against edbb083, on a heavily loaded machine: 107 that held at the
release 78584e8, and 109 that had shown its hangs, false losses, crashes, start-up faults and lesser bugs. The scripts are not in this
repository. None showed lost data or a wrong answer. "Still failing" has the one figure that got worse. The sections after it check later changes to tests.

## Scripts that held at the release

101 hold unchanged. Two of the rest fail at the release too, and were not changed.

| Script | Cause | Evidence | Test |
|---|---|---|---|
| `exit-and-unload` | A receiver calls `_exit` before its confirmation has left. The send then fails with "it may have arrived", which is true | In alternate runs, 27 of 300 jobs failed, and 24 of 300 at the release | `Shutdown.AReceiverThatExitsAtOnceWithUnreadInputStillConfirms` has the orderly end |
| `s05_quick_restarts` | It wants 1,000 operations in 8 s through a proxy in Python, which the load starved | It held in 7 of 7 further runs, as did the release. With both running at once and each process given time to join, each failed 1 of 6 | `Restart.OfTwoRanksAgainAndAgainIsHeardByEveryRank` |

`s05_quick_restarts` kills each process after 0.15 s, and under load it now often does so before `join` returns. Through the proxy,
that took a median of 0.25 s, against 0.14 s at the release. In the six runs that waited, all five processes joined and their late frames did no harm.

Four meet [deliberate changes](fencing.md). Each adapted script keeps all of its checks, and held in 3 of 3 runs and at the release.

| Script | What it met | Adaptation | Test |
|---|---|---|---|
| `y_old_life_pause`, `y_old_life_cut` | It ended a rank's hiccup only after the replacement had joined, and `join` now waits for that rank | The hiccup ends at 4.7 s if `join` is still waiting, and `join` must return within 10 s of that. The release still joins inside the hiccup | `AbsentRank.TakesNothingFromTheOldProcessOnceItsReplacementHasJoined` |
| `s06_two_lives` | In its first round the old process wakes at once, answers, and so keeps its rank | `LANDFALL_EVICT=1` in that round alone | `Restart.AnOldProcessThatWakesBesideItsReplacementIsToldAndGetsNothingIn`, `Jobs.ASecondOneWithTheSameHostsAndIdEvictsNobody` |
| `r15_replay` | It restarted two dead ranks in turn. Its proxy accepts calls for the second, which so counts as silent, and the first waits until `join_timeout`. Without the proxy it joins in 5.8 s | Both restart together. In each run, 42 or 60 replays of recorded connections were challenged and none was answered | `Strangers.DuringTrafficAreDismissedAndDisturbNothing` and `Handshake.NoticesEveryFlippedBit` are the nearest. No test was found that replays a recorded connection |

## Scripts that showed a bug at the release

93 held at once, on two cores each. Seven more need four cores and hold there: `compute-after-post`, `cores-change` and five of `w_borrow_*`.
`host-dies-under-ssh` holds once it has an `sshd`.

Five show what the README lists as open: `known_88` (two cuts close together), `deep_queue` (10 million operations),
`45-stalled-page-fault`, `xc_quota_tenth_core` and `libomp_cancel_after_death_hang`, which ends with the cause named.

Two were adapted.

| Script | What it met | Adaptation | Test |
|---|---|---|---|
| `known_79` | It gave `close` 1.5 s, and `close` now waits for a neighbour that is cut off | The witness is killed after 1.5 s all the same, and `close` must return in 7 s. It took 6.8 s, its longest wait, or 2.1 s without the kill. The receive got `peer_left` in 10 of 10 tries, and `peer_lost` in the release's first | `Closing.DuringAHiccupIsStillLeavingThoughNobodyElseCanSaySo` |
| `82-member-restarted` | It took a barrier for one that cannot succeed, and wanted it to fail before the last member entered | It must fail within 1 s of that member's entry, and succeed on all ranks if that member readmits first. Both hold, at the release too. So the script's premise was wrong, and the behaviour has not changed | `CollectiveFaults.AFirstBarrierWaitsForALateMemberToReadmitAReplacement` |

## Still failing

`xc_busy_host` runs 64 ranks with about 2,000 busy threads, and stops one rank. It asks for six cores of its own, and had four
on a loaded machine. There it fails at both commits, which ran alternately. Fewer healthy ranks are lost now, and the last error comes later.
The cause of that was not looked into, and it was not run on six quiet cores.

| | Healthy ranks lost | Last error after the stop, s |
|---|---|---|
| 78584e8 | 2, 7, 0 | 10.7, 7.2, 10.0 |
| edbb083 | 0, 0, 0 | 13.2, 10.4, 11.9 |
| edbb083, once on two cores | 7 | 13.1 |

## Tests that changed between e26b4656 and 939509be

This check is model-made, by a model that wrote none of the changes. Its runs had three cores of a loaded machine.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| Three short `Chaos` tests accept status 3 | Not in a release build, where 120 of 120 runs gave 0. No sanitizer was run | **No.** A wait that is put down to a late worker passed in every build. They now accept it only under a sanitizer |
| The recorder's test of late turns | Yes: it took a sleep for lateness | Stricter. It caught both planted faults: a sleep taken for work, and work taken for a sleep |
| The checker's doctored histories | Yes: they let a pair with a relay be lost | By reading, yes. Three only moved, and the end of a fault no longer counts as a tile's progress. The checker itself has gained the excuse of late workers |
| `rows_wait_leaves_synchronous_send` has no reference run | Yes: Debian's StarPU-MPI gave the wrong value in 1 of 24 runs | Yes. It fails 3 of 3 with the adapter of e26b4656. Release 0.4 holds |
| `compare` tries its reference three times | Landfall has no part in that run | Yes, by reading. Landfall still gets one try |
| Eight StarPU scripts are `Busy` | Not shown. Their limits only detect hangs | The limits are the same, but the scripts meet less crowding. By reading only |
| Two handover scripts are `Busy` | **No.** They time a promise, 6.8 s | **No.** Unmarked, beside six chaos jobs, `close_waits_for_stopped_ranks` took 7.3 and 7.7 s in 2 of 5 runs. That was not traced. The other held 5 of 5, in up to 6.73 s |
| `one_short_cut_on_a_long_path` is `Rare` | Not shown: the bug showed in 10 of 10 runs | For the library, yes. But a fix would now go unnoticed |
| The known issue of a detour has 1.9 s, not 1.5 s | Outdated: 1.5 s now passes | **Not quite.** The old case became no passing test. `LongPath` now has it |
| Seed 239 of flows is a known issue | **No.** A `readmit` fails after 11.0 s, and that seed passes at e26b4656 | **No,** it is an open bug. Its kind was known before. Of seeds 1 to 4,000, two failed then and only this one fails now |
| `early_replacement_is_shut_out` | Yes: with one rank's second request delayed, it failed right code 2 of 2 times | Yes, for its bug. It fails 3 of 3 at release 0.4, and holds 3 of 3 now |
| `isolate` takes no user namespace as root | Probably: [the cause](bugs/new-small-pipes-fail-a-launch-test.md) was inferred | Its checks are the same. A run as root no longer tries a user namespace there. By reading only |
| `LongPath` no longer times a tile's error | **No.** Its bound had already gone from 17 to 29 s | **No,** it is [an open bug](bugs/paths-02-long-paths.md) |

## Tests that changed between 939509be and 8a67a7be

The same check found no test removed. Tests that only gained cases or lost a known issue's mark are left out.

| Change | Verdict |
|---|---|
| The oneTBB and OpenMP tests were split into files | As strict: every line of every test is still there |
| The commit, save and get in a full arena | Their wait for a hang grew from 5 s to 60 s, or 15 s for the get. Each still shows its hang at 939509be |
| `barrier_after_an_unawaited_send_hangs` is `Busy`, and must hold | Stricter. It fails at 939509be |
| `Keepers.DoNotTakeAFewLostReportsForACut` has 4.7 s more of silence | The old form demanded a retirement for a hiccup. The new one still fails once the rule that it guards is taken out |
| `AddressSpace` sets its limit again if the use has grown | By reading, the old form raced, and the checks are the same |
| The keepers' model | Stricter, by reading: it drops `ONE_FOLDER_EACH`, and a known failure must now hold. `NO_GATE` and `NO_WITNESS` are planted with the new rule off, each beside a control |
| The chaos checker leaves the loss of a starved rank unjudged | It is a new excuse. Such a run gives status 3, so a test that accepts 3 passes with that loss |

## Tests that changed between c1719084 and 573e922b

This check too is model-made, by a model that wrote none of the changes, on four cores of a loaded machine. It read what was removed or altered in 51 files. None was deleted, and no
checker or rule of a simulator changed. Tests that only gained cases, lost a known issue's mark or followed a renamed call are left out.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| `large_packets_block_the_election` uses `run_in_views` | Yes: it exited on `no_keeper`, where the manual says to ask again | **It was not,** with 2 failures in 42 on 0.6. The bug needs the bad host to answer first, so each packet of the others now takes 1 ms. It fails 12 of 12 on 0.6, and holds 120 of 120 here, 20 at once, in 23 s at most. With 3 ms it took up to 34 s, too near its limit of 40 s |
| `rank_gets_one_sigterm_twice` sweeps in 50 ms, not 190 | **Only as a test of the fix.** Its failures were true: after a sweep of over 0.25 s a rank gets two, and the manual promises one | **No,** and a sweep nearer to that limit would fail by chance. It still fails on 0.6. The slow sweep is now a known issue, which `slow_sweep_sends_sigterm_twice` shows in 12 of 12 runs |
| `alert_misses_full_budget` sends 100,000 records, not 50,000 | Yes: all could fit, and then no alert is due | Yes. It fails with the rules from before 7844fc8c |
| `attach_trusts_another_users_files` forges until the files exist | Yes: it could demand a refusal with nothing to refuse | Stricter, since the forgery must succeed and `attach` has longer to fall for it. It fails on 0.6 |
| `one_hosts_sigterm_by_name_gives_0` and `sigterm_taken_by_sigwait_gives_0` fix the order of their signals | Yes: one order rightly goes on without end | Yes, for their bug. Both fail on 0.6 |
| `lost_agent_takes_saved_steps_lines` counts only the lines of saved steps | Yes: no promise covers the step that was never saved | Stricter: a failed job no longer passes, and it has a detached job too. It fails on the old code, with 10 lines lost |
| `filter_hides_the_result` has twelve cases | No | Stricter. The old case is the first, with its command in a file, and still fails on the old code |
| `stated_descriptor_limit_starves_the_keeper` wants a refusal with a number | Outdated by that refusal | Stricter: any mention of descriptors passed before. It fails on the old code |
| `many_collectives_fail_late` finds the deepest accepted count | Outdated: its depths are now refused | The 10 s are the same. **The load is lighter,** 29,000 reductions in place of 50,000, since the product has a new limit. That may not fall below a quarter of the old depth. It fails on the old code |
| The NFS guest grants no delegations | Yes, by reading: its mounts are one client | No check changed, but nothing tests a real recall of a delegation |
| `RunCommand.LeavesCheckpointsInItsJobFolderForTheNextJob` makes its file with mode 0600 | Outdated: a file of another mode is now a result, and stays | Yes. `results_with_familiar_names_stay` has the other half |
| `JobStatus` sets `uses_views` itself | Outdated by that field | The stories and statuses are the same, and each runs twice. It does not test that a rank leaves that note |
| `keeper-scale` follows the longer period of signs of life | Outdated | It plays what ranks now do, which is a lighter load |
