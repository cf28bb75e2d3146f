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
