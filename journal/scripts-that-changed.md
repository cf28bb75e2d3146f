# Fault scripts whose outcome changed

A model-made check ran two sets of model-made fault scripts against edbb083, on a heavily loaded machine: 107 that held at the
release 78584e8, and 109 that had shown its hangs, false losses, crashes, start-up faults and lesser bugs. The scripts are not in this
repository. None showed lost data or a wrong answer. The last section has the one figure that got worse.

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
