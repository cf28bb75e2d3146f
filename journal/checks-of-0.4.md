# The checks of 0.4

All are model-made. They ran at 97162e73, in half an hour, on 24 cores that compilers used too. That is far less than they ask for: most scenarios
and scripts ran twelve at a time on eight cores, where each wants four. So most that failed were run again with fewer beside them.
Both results are given. A second run that holds suggests that the crowding was the cause, and does not prove it.

| Check | In all | Run | Held | Of the rest, held in a second run | Failed again | Not run again |
|---|---|---|---|---|---|---|
| Scenarios | 183 | 172 | 142 | 22 | 7 | 1 |
| Scripts that held at 0238eb5 | 261 | 246 | 214 | 7 | | 25 |
| Scripts of dead links, two interfaces and mass preemption | 5 | 5 | 5 | | | |
| Heavy tests | 68 | 56 | 48, and 4 show their known issues | | 1 | 3 |

## Two alarms of a wrong answer

Both came from the crowded cores, and their records were not kept. So these explanations are inferences, and both cases are worth running again.

| Check | What it said | Likely cause |
|---|---|---|
| `history/random_load.kills` | A successful send was not received | `kill_two` dates both kills from the fault's start, but kills the second rank only when the first has exited. The sender lost that rank 7.5 s after the send, so it died about then, 3 s after its date. The checker excuses callbacks that die in the queue for only 0.5 s. The second run held |
| The script `z_offers_copies` | One accepted offer of 1 MiB succeeded with no record of its arrival, at a rank that the script kills | 16 callbacks died in a queue. The checker gives each send the first open receive that is large enough, and offers are accepted out of order, so a small send can take a large one's. The second run was stopped before its end |

## Scenarios that failed

| Scenario | Results | What is known |
|---|---|---|
| `routes/four_hosts_fill_two_networks.ring` and `.all_to_all` | 1.3 and 1.0 times one network, and 0.7 and 0.5, where 1.8 is asked | An earlier build of 0.4 failed that hour too, with 1.3 and 1.5. They need a quiet machine |
| `routes/losing_either_network_fails_nothing.first` | 0.60 and 0.70 Gbit/s, where over 0.7 is asked | It [held 8 times in 8](last-late-errors.md) on quieter cores and an earlier commit |
| `field/tiles_get_their_share_of_a_link.at_the_sender` | 0.15 to 0.33 Gbit/s in five runs | It had given 0.69 an hour before, so this may be a regression. Without [the two changes to the window](last-late-errors.md) it gave 0.18 to 0.24 |
| `field/no_size_is_a_cliff.round_trip` | Steps of 1.98 and 1.60 times at 256 KiB | Not traced |
| `stress/old_frames_arrive_after_quick_restarts` | About 470 operations in 8 s through its proxy, where 1,000 are asked | Messages flow all the while. It had held once, and fails without those two changes too |
| `stress/a_full_budget_drains_backwards` | Not done in 170 s, twice | Not traced. Its two other forms hold |
| `stress/every_rank_calls_every_other.1000_ranks` | Not done in 170 s, once | With 512 ranks it holds |

`ranks_are_starved_of_cpu` was not reached, and its form `a_tenth_of_a_core` [is known to fail](last-late-errors.md#a-tenth-of-a-core). Nor were `quiet_links_are_cut` on 256 ranks,
`records_stay_prompt_while_a_quarter_dies` and `sleeping_tasks_hide_no_stall`. [Another entry](chaos.md) has the lost hosts and the dying links.

In three crowded runs of `history/random_load`, one of them at an earlier commit, a collective failed with `peer_lost` and the checker found no matching peer event within its 50 ms. That was not traced.

## Scripts that failed

The scripts are not in this repository. They were first given the changelog's upgrade steps: job ids, stages, a keeper, `LANDFALL_RESTARTED`, wire version 6 and changed calls.
The one that counts a sparse job's hosts now counts packets' addresses, since the launcher fills the neighbour table. Unchanged, it fails. Mass preemption retires its dead hosts. Nobody else has checked these changes.

| Cause | Scripts |
|---|---|
| They use `defer_post`, OpenMP's `Transfer` or the example's old checkpoint, which are gone | 8 |
| They expect an error from one dead link | `known_86`, `s04_one_way_cut` |
| They exit with unheard failures, and get status 79 | `warn-after-only-oldest`, `w_idle_exits` |
| They use a job's name twice, or restart ranks with no keeper, no survivor or nobody retired | `leftover_evicts`, `replaced_by_itself`, `far_survivor`, `late-or-stale-names`, `next_job_replaced` |
| Their fault did not happen | `replay-deaf-rank`, `s09_reset_heads`, and probably `z_relay_stalls_head` |
| An old process whose only peer was replaced too got `peer_lost`, and not `replaced` | `never_told` |
| [As at the last release](scripts-that-changed.md) | `exit-and-unload`, `s05_quick_restarts` |
| It ran out of time | `borrowed-worker` |
| See above | `z_offers_copies` |

## Heavy tests that failed

| Test | Result |
|---|---|
| Large seed 7136 | An error after 8.6 s of the rank's own time, where the rule allows 8. It fails the same way at 0e9f36c |
| `HeavyStoreDepth` | The last get failed after 10.5 s, and after 11.6 s in the second run |
| `Heavy/Depth.CancellingReceives` at 500,000 | Steps of 30 and 39 ms, where 20 are allowed |
| `HeavyWakeUps` | Not done in 560 s, [as before](last-checks.md) |

The other nine tests of 500,000 operations, and three of the four `HeavyAllToAll`, were not reached.

## Simulated schedules

The seeds were fresh, and began at 41, 42, 43, 44 and 45 million. No rule about delivery, order or incarnations was broken.

| Rule | 90,000 ordinary | 24,000 of flows | 16,000 of bundles | 2,400 of views | 72 large |
|---|---|---|---|---|---|
| `healthy_pair` | 5 | 1 | | | |
| `error_deadline` | 2 | | | | |
| `no_stall` | | 12 | | | |
| `settles` | 2 | | | | 1 |
| `no_hang` | | 1 | | | |

I traced only the hang, seed 42022753, which is now a known issue: all three ranks are replaced while their old processes run, and one of those waits for another.
It fails at 0e9f36c too, as do the three losses of ordinary seeds that I tried there: 41034944, 41048076 and 41057344.

## Afterwards, on a quiet machine

These ran once each at b78120de, with only a soak on three other cores.

| Check | Result |
|---|---|
| `four_hosts_fill_two_networks` | Both forms hold, with 1.91 and 1.87 times one network |
| `losing_either_network_fails_nothing.first` | Holds, at 0.97 Gbit/s |
| `no_size_is_a_cliff.round_trip` | Holds, with a step of 1.35 |
| `old_frames_arrive_after_quick_restarts`, both forms, and `HeavyStoreDepth` | Hold |
| `history/random_load.kills`, whose injector now kills its victims together | Holds |
| `a_full_budget_drains_backwards` | Stopped after 110 s, of which it waits for 60 by design. So still unknown |
| `tiles_get_their_share_of_a_link.at_the_sender` | Fails, with 0.24 Gbit/s where a socket got 0.66 |

I took the last for a regression, and suspected the longer rests between trials. With six copies side by side, it then failed 2 runs of 10, 4 of 6 without those rests,
1 of 4 at 0e9f36c, and 0 of 4 at 812f40a. So the guess was wrong, and the scenario fails at times in the older version too. These runs are too few to rank the versions.

`z_offers_copies` ran three more times at 97162e73, on two crowded cores, with kills as its only fault and a checker that pairs an offer only with a receive of the same size.
All passed: 6.7 million operations, 88 kills, and 22 callbacks that died in a queue. The wrong pairing did not occur either, so that explanation is still an inference.
The first run's log fits it: the stream's other successes end at the same instant as the doubtful one, as if the receiver had died then.

### Ordinary tests that failed under load

| Test | What happened |
|---|---|
| `LargePacketsDroppedAfterALateKnock` | Errors after 10.1 and 10.4 s. Of 100 copies at once, 1 failed, and 3 with 0e9f36c's library, all for lack of the hint. Both versions' times spread from 7.1 to 9.9 s |
| `OneWayResets.LoseNobodyWithinALongTimeout` | Once under ThreadSanitizer, the resets passed for a crash. 30 copies at once passed in the release build. Not traced |
| `SlowRecords.ManyShortFaultsInARow/Receiver` | A round of 2.0 s under ThreadSanitizer, where 1.5 is allowed |

The first then failed once more, on a quiet machine and for lack of the hint. That made 3 of its last 9 runs within the suites. It is now a known issue, with the same
faults and expectations, and so runs only in the release build.
