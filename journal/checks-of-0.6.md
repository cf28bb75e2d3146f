# Attempts to get a wrong answer from 0.6

All are model-made, by a model that had not written the code. They ran on four cores of an overloaded machine, on 3a936936 unless
a row says otherwise.

## What broke

| Find | Outcome |
|---|---|
| A user's own restarting loop gave 0 for a rank that was lost while `finish` cleared the folder | [Fixed](bugs/restart-hides-a-loss-in-finish.md) |
| A job that lost all ranks at that point "resumed" from the empty folder | The same |
| A job that SIGTERM to its hosts had ended gave 0, if its ranks exited with 0 | [Fixed](bugs/obliging-ranks-give-status-0.md) |
| A resume with both levels went back to the folder, and did not tell the program | [Fixed](bugs/resume-hides-a-step-back.md) |
| If a hosts file lists only the first host, that host's agent founds a second job after a reboot. In the trial, the second took the folder, and the first failed | [Fixed](bugs/first-host-founds-a-second-job.md) |

## Faults at awkward moments

The program exchanges messages on an urgent channel, saves, heeds notices, and writes its results before or after `finish`. It checks
each byte that it receives or restores, that no callback comes twice, and that no `restore` goes behind a confirmed save. The driver
checks that status 0 comes with all results, printed and in files, that no view's number has two sets of members, and that the next
run finds what was confirmed as being in the folder.

Each job had five hosts in namespaces and a `peer_timeout` of 2 s. A seed chose the rest:

- **The launcher:** ssh, `--detach` with two `attach`es, agents by hand, or loops with `landfall keeper`.
- **The job:** one of six sets of recovery options, one of the three kinds of checkpoint, and in 40% two shards.
- **One to three faults:** a kill of a host's ranks or of all, of an agent, the supervisor or the keeper; a stopped rank or host; a cut
  or a split; a reboot; SIGTERM to one agent or all; `drain` and then power off; `add`; `retire`.
- **Their moments:** within 30 ms of the start of a save, a view or `finish`, or of the end of `finish` or the program.

| Code | Jobs | Violations |
|---|---|---|
| 3a936936 | 400 | Three false statuses under loops, and one resume with no word |
| The same, with a program that exits with 0 on SIGTERM | 16 | One false status. In two more, the ranks gave up with 0 after the final commit |
| With the fixes to statuses | 400 | One resume with no word |
| With all fixes | 200 | None |
| The same, with the program that exits with 0 on SIGTERM, and its results before `finish` | 60 | None |

Eight jobs were told that a checkpoint in memory was lost. Each had lost ranks on two hosts or more. In one job, an agent on the
smaller side of a split had not ended 60 s after it, when the trial ended. The others had given 1. That was not traced.

## One attempt for each rule

| Rule | Attempt | Result |
|---|---|---|
| Folders | A job with both levels and all recovery options resumes on more ranks from a folder with a part cut short, missing or overwritten | 3 of 3 fail, name the file and change nothing |
| File servers | On real NFSv3, the folder's parent or grandparent is swapped or emptied between five jobs | Each found what was there |
| | With both levels, `close` fails on every file from one moment on | No later save was confirmed as in the folder, and the earlier one was restored |
| Commits | Three ranks race with different notes, and ask for the next view without waiting. They also commit in the old view, with and without a notice | In 12 jobs of 38 views, each success was the next view's commit, and no old view committed |
| Blame | One host loses its routes to all ranks, while two others have a dead link and another pauses | 2 of 2 retired only that host's rank |
| Who goes on | Four of six ranks are cut from the keeper, beside ten vacant ranks, and `retire` is tried on them | It was refused, nothing was saved for 8 s, and all six went on afterwards |
| `retire` | It names both holders of a part while another host is being drained | 6 of 6 refused |
| Status | On an urgent channel, with and without shards: a misfit or an oversized message that nobody hears, and a pending send at `close`, `exit`, `quick_exit`, an exit from a callback, a revocation or the end of `main` | 32 of 32 gave 79 |
| | Under Slurm with restarts, a spare or neither, a rank is killed at a save, before and after `finish`, and as it closes | All 12 had all results or failed. One kill came too late |
| Flow graphs | A `ReceiveNode` with no successor fails on an urgent channel, also in a cancelled graph | 16 of 16 drains failed, and 4 of 4 jobs with no drain gave 79 |
| OpenMP | 3,000 urgent receives on each rank start nested tasks that use the callback's captures and argument | In 4 jobs, none saw freed memory or ran on thread 0 |
| Names | No size; two builds in one job; the program's file is replaced before a drain | All refused. The drain failed, and the job gave 0 |
| Files | 150 forms of one graph, with digits grouped in five ways, four separators, quotes, short rows, other orders of columns and three encodings | 103 gave the clean file's digest, and 47 were refused |

Not tried: StarPU-MPI, Slurm with a lost node, and full disks.

## The changes after 3a936936

These are model-made too, by a second model that had not written the code. Hosts were namespaces on four crowded cores.

| Find | Outcome |
|---|---|
| A slow host with 8 or 16 ranks, one of them busy, was not left | [Fixed](bugs/slow-host-of-many-ranks-is-kept.md) |
| `top` ascribed more work to a rank with the same tasks as the rest | [Fixed](bugs/top-guesses-more-work.md) |
| Of several hosts that were added together, one stayed a spare | [Fixed](bugs/addition-forgets-an-earlier-one.md) |
| Under `--restart`, a rank that had left for SIGTERM went straight back to that host, and lost work with it | [Fixed](bugs/drains-restart-on-a-doomed-host.md) |
| A job that had shrunk to one rank made no last save at SIGTERM | The same |
| SIGTERM reaches a spare just after a rank has moved there, before its program has made `Checkpoints`. The rank is ended at once, and a job with no other place fails with no last save | Open, and in the known issues. The agent asks only its own ranks whether they heed notices |

| Promise | Attempt | Result |
|---|---|---|
| A slow host is left | A solver in C whose tasks sleep, with the default times. The slow host is a hub, one of two, the supervisor's, or two of five | Left after 50 to 57 s, with no step repeated |
| | Its tasks take 27 to 29 s there | 116 to 124 s |
| A healthy one is kept | For 150 s, one rank has 50 times the median's work, one has tasks of 4 s, and two have none. Or one sleeps between its tasks | No host was left or called slow, before and after the fix |
| Departures lose no work | 60 jobs in C with both levels, three launchers and eight sets of recovery options. Two to five hosts get SIGTERM or `drain` at awkward moments, and are then switched off | No wrong digest and no false 0. Three jobs lost work, by the first two finds about SIGTERM |
| | 40 such jobs after their fix, those three among them | Two lost the work since the folder's checkpoint, by the third |
| Restores | 40 parts with blocks of 0 to 300,000 bytes, which change hands in each view, and of which many are wanted by several ranks. Hosts with 3 to 8 ranks are drained, added, killed, stopped, cut or split off | In 32 jobs, about 100,000 blocks were right, and no restore went back unannounced |
| | `landfall replay` of a seismic graph, prepared or not, through three drains and two additions | 6 of 6 gave the calm run's digest |
| Promise 4 | In those 32 jobs, each process sends to all ranks on the node's channel, even after it has been replaced. A receiver compares the time of the post with its predecessor's last step, and with the `join` of the sender's successor | No breach in 1.5 million messages. Twenty jobs had 25 to 48 ranks, up to 16 successors at once, and the change by which a replacement takes the keeper's word. No bug was planted to test this checker |
| One job for one id | All listed hosts, one or two, reboot after 0 to 40 s, with or without SIGTERM | 11 of 11 went back to the job. Three first ended with an error, having lost two hosts just after the start, and were repeated with the fault after a save. A twelfth met the bug in additions |

Not tried: hosts that are slow for lack of CPU, since the machine was too crowded to tell.

### Old tests that changed

| Test | Judgement |
|---|---|
| `InAFolder.FinishFailsWhileACheckpointIsLeftAndThatIsTheNewest` | The old one required the bug: a rank that had worked came back during `finish`, and was told `finished`. The new one keeps every assertion, for a rank that had left before. `checkpoints/own_loop_hides_loss_in_finish` has the refusal |
| `Drain.OfHalfTheMembers…` | Both old assertions stay for a save that skips the folder, which is what they were for |
| `Load.*`, `top_misses_slow_rank` | They want the new verdicts, and as exactly |
| The history checker's `matching.cpp` | Its short cuts skip only receives that could not have broken the rule |
| `pool/campaign` | It has one more drain, and the slow host stays about 52 s and not 20. But its size grew from 540 to 600 s under the same ratio, which allows about 18 s more of stalls |
| `NextTasks.HoldOnlyALittleWorkAndNoLongTask` | It follows a constant that was raised on purpose. On 24 workers, an urgent task may now wait behind 256 us of work, and not 96 |
| `comparison_test.py` | Its two targets are stricter. The one for graphs, which it does not test, now also passes within 3% of the floor |
| `notice_spends_all_restarts` | It required the restart on a doomed host. It now forbids that, reboots the host, and keeps its other checks |
| The simulator's `schedule.cpp` | A little looser: once the operator was needed, it goes on naming the dead even if a majority is back. That could hide a later hang, but no wrong answer |
| The planted patches, the simulator's turn and the rest | They follow the code, and check what they did |

**`keepers.pml`** was rewritten in 5e0bc8c9, for a design that had replaced the old one. Its property is the same, and it now applies to
backed entries too. But its searches were made smaller, so the old sizes were run on the new model. These hold: one death, two deaths, a
newcomer beside three founders, three keepers with one entry, and late keepers with a death. Three keepers with two entries and three
founders ran out of memory, after 24 million states without an error.

It fails, as it should, if settling or the majority is taken out. It still holds without the witness's fence, and without the condition
on an operator's excuse. So at the sizes that are run, it says nothing of those two rules. The old model had switches for their like.
