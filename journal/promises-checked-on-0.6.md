# The promises, checked on 0.6

A model that had written none of the code made this list from the brief, the manual and the headers, before it read any
checker. The last two columns were filled in afterwards. "history" and "campaign" are groups of tests/scenarios, and the names
in the J rows are rules in campaign/rules.py. `tests/scenarios/promises` repeats the check.

| Id | Promise | Source | Checked by | Planted in the library |
|---|---|---|---|---|
| M1 | An accepted operation completes once, and its buffer is left alone afterwards | Brief, promises 1 | history, campaign |  |
| M2 | A send succeeds only after its receive has | Brief, promises 1 | history, campaign | false_success |
| M3 | A successful receive has the whole of one send, and no other receive has it | Brief, promises 1 | history, campaign | no_checksum |
| M4 | What is `not_delivered` is never received | Promises 1 | history, campaign | false_not_delivered |
| M5 | Completions come with no polling, and a message is read within 1 ms | Brief, promises 1 | No record checks the 1 ms. `WakeUps` and the benchmarks do |  |
| M6 | No failure goes unheard | Promises 1 | No record. `names/accepted_*`, and the fault scripts of `exits` |  |
| M7 | One tag keeps its order at both ends, across sizes and priorities | Brief, promises 2 | history | overtaking |
| M8 | A cancel, a refusal or a message that is too large shifts nothing | Promises 2 | history |  |
| M9 | An operation with a failed peer fails within 10 s, and none hangs | Brief, promises 3 | history, campaign | late_errors |
| M10 | A loss lasts until both readmit, and the new session has nothing of the old | Promises 3 | history |  |
| M11 | A hiccup, a dead link or the job's own load loses no peer | Promises 3 | history, and `chaos` for dead links | hasty |
| M12 | A revocation reaches every rank, and `close` returns in 6.8 s | Promises 3 | history |  |
| M13 | After a replacement's `join`, nothing is received from the old process, which is told | Brief, promises 4 | history | no_fence |
| M14 | Only processes with the secret get in | Promises 4 | No record. `Strangers` |  |
| M15 | Full buffers slow or refuse the sender and drop nothing, in bounded memory | Brief, promises 5 | history | no_budget |
| M16 | Shards and urgent channels keep all of the above | urgent.md, shards.md | history with lanes, campaign | short_urgent, short_on_shards |
| M17 | A collective gives all members the same right result, or fails | collectives.hpp | history, `right_sum` | wrong_step |
| M18 | A get gives the owner's present block, never a stale one | store.hpp | `chaos` only |  |
| J1 | Views of one number are the same everywhere, and their numbers rise | Promises 6, view.hpp | `one_history` | other_view |
| J2 | Nothing from another view arrives on a view's channel | view.hpp | `right_message` |  |
| J3 | Each restore gives the last confirmed save or a later one, or fails | Promises 6 | `confirmed_saves_are_kept` | lost_save |
| J4 | All members restore one step, whole, with no wrong byte | checkpoints.hpp | `restores_are_whole` | wrong_step |
| J5 | A checkpoint outlives any one host at a time. Only a greater loss falls back or starts again | checkpoints.md | `one_host_takes_no_checkpoint` | copies_on_one_host |
| J6 | A save that is confirmed in the folder outlives all hosts, and a new job resumes from it | checkpoints.md | `confirmed_saves_are_kept` | never_to_folder |
| J7 | Of two runs on one folder one goes on, and none saves over what it could not read | Promises 6 | No record. `AtEveryFileOperation`, and the fault scripts |  |
| J8 | Only a majority goes on. A process that was left out confirms nothing | keeper.md | `old_views_are_over`, with one host cut off. No record has an even split |  |
| J9 | A keeper with an old or empty log catches up before it decides | keeper.md | J1 and J3, under keepers that return |  |
| J10 | Status 0 means that the work was done, and a job that recovered gives 0 | Promises 6, running.md | `true_status` | false_0 |
| J11 | A hiccup retires nobody, and a fault takes as few ranks as it can | views.md | `only_the_harmed_go` | hasty |
| J12 | Work resumes within 20 s of the loss of any one host, the supervisor's too | Promises 7 | `work_resumes` | slow_takeover |
| J13 | A drain or growth takes place right at a save, so no finished work is lost | Promises 7 | `plans_lose_no_work` | change_without_saving |
| J14 | Once `drain` has returned 0, its hosts may be switched off, and are not used until added | Promises 7, pool.md | `drained_hosts_are_not_needed` | early_drain |
| J15 | `drain` returns within its time, and a refusal changes nothing | pool.md | `drains_succeed`. No record has a refusal |  |
| J16 | A host that is added or returns fills a vacant rank | pool.md | `job_becomes_whole` | no_return |
| J17 | No output is lost with one host, though a few lines may come twice | running.md | `output_is_kept` | lost_output |

## The campaigns

Nothing checked J3 to J17 from a record of what ranks saw, so the group `campaign` is new. Its solver exchanges uneven messages,
some urgent, on one to three shards, and saves 24 parts. It judges nothing. The rules redo its arithmetic in Python.

Six or seven hosts each have a network, a kernel id and a disk. Under agents, hosts are drained, given SIGTERM, added, switched
off, rebooted, frozen and cut off, half of the time the supervisor's, and return with the same, an old or an empty disk. Under
`landfall keeper`, the keepers are also killed and stopped, and return with an empty or an old log.

| After the fixes below | Held | Messages or records | Views | Slowest return to work after a lost host |
|---|---|---|---|---|
| Under agents, seeds 8 to 30 | 23 of 23 | 866,815 | 243 | 11.8 s |
| Under keepers, seeds 1 to 12 | 11 of 12, and the other was the test's own race | 114,940 | 70 | 10.9 s |
| history with shards and an urgent channel, seeds 1 to 15 | 14 of 15 | 4.7 million | | |
| Both kinds of campaign again at 2eadea16, seeds 8 to 19 | 24 of 24 | | | |

No run showed a wrong answer, a lost save or a false status.

## Finds

| What | Outcome |
|---|---|
| [A host was never used again](bugs/pool-host-is-never-used-after-its-rank-was-left-out.md) after a quick reboot, or after its rank was left out | Fixed |
| history, seed 7 with lanes, both times: two of three ranks were killed and replaced at once, and both replacements waited until `join` failed. Each rank had earlier been replaced while it ran. By reading, `count_side` counts such a rank as apart until the next view, which a job without views never has | Open. The known issue had a narrower trigger, and now has this one |
| Urgent receives seemed to enter the queue out of order, in three of five runs | The test was wrong. An urgent receive may have two jobs, and the client recorded the place of the one that started first. With lanes it now starts jobs in the order of entry, and the rule is unchanged |
| Work resumed 21.3 s after two ranks were stopped, once | Not fully traced. The harness itself lagged by 12 s in that run, on four cores that a scenario of 512 ranks shared. The seed held without that |
| The history checker took over three minutes for 1.9 million records | Three loops were quadratic or worse. It takes 19 s |

Three other failures were races of the new harness, which now waits for those premises.

## Planted faults

In a sound record, the 18 rules of the campaigns catch 30 of 30 planted faults, on each run of CI. history has its own.

[A patch](patches/planted-faults.patch) plants 21 faults in the library and the launcher, of which the variable `PLANT` picks one.
All 21 were caught, with these reservations:

- `short_urgent` and `short_on_shards` were missed on seed 7, whose load is tiny, and caught on seeds 1, 2 and 3.
- `other_view` was missed in a drain, and caught in a growth. It lies only on rank 1 about rank 2 in view 2, and that drain probably took one of them.
- `no_fence` was caught only by its side effects, that a replacement failed to join and an old process was not told. So the rule
  against an old incarnation's messages has been seen to fail only on a planted record.

## All of tests/scenarios

The 183 older scenarios ran on four cores of a busy host, at first four at a time, and on several commits. So this is no clean run.

| Outcome | Scenarios |
|---|---|
| Held at the first try | 158 |
| Failed on crowded cores, by a deadline, a rate or a lost peer, and held when repeated with more room. Only `old_frames_arrive_after_quick_restarts` failed otherwise: "the newest does not communicate". None was traced further | 13 |
| Failed on crowded cores, and was not repeated: `a_full_budget_drains_backwards.both_ways`, `the_seismic_graph_outlives_dying_links` | 2 |
| `tiles_get_their_share_of_a_link.at_the_sender` got 0.25 Gbit/s beside a socket's 0.97, which is a known issue | 1 |
| `records_stay_prompt_while_a_quarter_dies` never held. Twice it ran out of time on four cores. On eight busy ones a record took 2.3 s and an error 14.2 s, while progress threads waited for a core 43 to 78% of the time | 1 |
| `two_hosts_and_then_rank_zero.with_agents` resumed in 12.4 s where it allows 12, on eight busy cores | 1 |
| Not run: its `without_agents`, `no_old_error_follows_readmitted`, `cold_buffers`, `every_rank_calls_every_other.1000_ranks`, `ranks_are_starved_of_cpu.*` | 7 |

## Not covered by any record

The rows above that say so; detached jobs, ssh, Slurm and `landfall add`, which have fault scripts; the eviction of slow hosts;
a full or slow disk; more than 13 ranks or one machine.

## Repeated after the fixes

`tests/scenarios/promises` held in all 39 runs at ba2debb2, on 8 cores, with history seed 7 among them. It caught all 60 planted records.
