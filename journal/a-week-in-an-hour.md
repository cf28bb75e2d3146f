# A week in an hour, and a fault at peak traffic

Two heavy tests look for the limits that come with a job's age and load. Both are model-made. All runs shared two or four cores of a
host whose load was 100 to 800, so the times are upper bounds. Each figure is of one run.

## The week

`tests/faults/pool/week_in_an_hour.sh` runs one detached job with four ranks on six hosts, each with a real sshd and a disk of its own.
On four days it runs short stages, and on three it stays in one stage. Each day also drains and adds hosts, and kills the supervisor.
At the end every line of the output is checked against the arithmetic. The output is mostly zeros, so the disks can make holes of it.

A whole hour on the code before these fixes had 2,614 stages, 15,988 views, 858 moves, 415 takeovers and 1.5 GB of output. All was
right. The supervisor kept 27 to 29 descriptors, the oldest agent 16 to 18 and its rank 26, and that host listened on three ports.

| Size 4, before | Stages | Views | Supervisor | Agent | Rank | A move and return | A takeover |
|---|---|---|---|---|---|---|---|
| Day 1 | 1,068 | 2,650 | 20 MB | 2.6 MB | 1.4 MB | 1.3 s | 1.2 s |
| Day 4 | 2,614 | 8,571 | 58 MB | 13 MB | 1.4 MB | 2.2 s | 1.2 s |
| Day 7 | 2,614 | 15,987 | 78 MB | 28 MB | 12 MB | 3.1 s | 1.2 s |

With `SIZE=512`, rosters are as large as the user's:

| Size 512 | Stages | Views | Supervisor | Agent | Rank | A takeover |
|---|---|---|---|---|---|---|
| Before | 111 | 253 | 81 MB | 5.6 MB | 22 MB | 1.0 s |
| Before | 248 | 926 | 146 MB | 39 MB | 48 MB | 1.6 s |
| With summaries | 391 | 1,071 | 14 MB | 2.5 MB | 4.4 MB | 1.1 s |
| With summaries | 913 | 3,347 | 30 MB | 6.8 MB | 5.8 MB | 1.3 s |
| With summaries, after 28 minutes and 680 moves | 913 | 7,365 | 41 MB | 19 MB | 13 MB | 1.2 s |

Two things gave: [the old stages](bugs/ledger-keeps-every-roster.md), and [commits after a
takeover](bugs/commits-wait-for-a-delayed-acknowledgement.md). These runs lack the second fix, and the daily loss of the supervisor's
host with its disk, which came later. In a run of two minutes, work resumed within 9.7 s of each of seven such losses.

A last run of five minutes had both fixes and size 512. On all seven days a stage took 0.2 s, a takeover 0.9 to 1.2 s and a lost
host 9.0 to 9.2 s. **Its output failed the check:** a process's first line had not come before its later ones. That run's files were
not kept, so a loss is not ruled out. The likely cause is open: `attach` prints what a host has, although that host's copy is still
catching up on earlier supervisors' files. `pool/attach_prints_a_young_copy_out_of_order.sh` showed that in 4 of 4 runs, with no line
lost. The check now tells the two apart. A fix needs the copy to know the earlier files' sizes, and to serve nobody until it has them.

### Old stages

| Option | Why not |
|---|---|
| Drop old stages | The status asks about ranks in any of them, and a restarted script may pass through all |
| Drop only stages without a fault | A job on spot machines has few of those |
| Let a joiner skip them | That mends neither the ledger nor the supervisor |
| Let each storage sum them up by itself | A reader that is amid a stage would never learn how it ended |
| Wait until a stage has no holder | The log has a close only if another rank reports it, so it never has the last one |
| Go by age alone | A job may run beside later stages |

So the keeper enters the summary, and a later founder at the same address is the proof that a holder has ended. The first version
still grew by 74 KB a stage, which the week showed at once: a copy of the summary over the founding kept the roster's capacity.

### What still grows

- **Views within a stage.** A rank keeps 1.4 KB for each, which is 12 MB after 7,400. Each new process reads that stage's entries.
  Dropping them needs a digest that copies agree on whichever views they have dropped, as they do for commits.
- **A move and return** went from 1.3 to 3.1 s in the hour of size 4. It was not split into the log and the output's copies.
  With summaries it stayed at 1.0 to 1.5 s, in a run half as long. There a stage took 1.5 s on the fourth day and 0.5 s before, which
  was not traced.
- **A log in a folder** keeps all stages, since a summary there would be a stored format that ranks must be able to restore.
- Two files in the job folder for each takeover, and an empty mark in `TMPDIR` for each stage of each rank.

## Counters

At 500,000 a second, 32 bits last for 2.4 hours. The list comes from all integers of under 64 bits that the library or launcher raises.

| Counter | In a week | Outcome |
|---|---|---|
| A call's number, 32 bits | 70 laps | [It could meet a pending call](bugs/call-numbers-wrap-onto-a-pending-call.md). Mended |
| Urgent serials, 32 bits | 70 laps | [A match could outlive a lap](bugs/urgent-match-outlives-a-lap.md). Mended, and they now begin 20 below the wrap |
| A bundle's number, 32 bits | Some laps | It passes over those in use, and now begins 3 below the wrap. The tests of bundles pass |
| A frame's position, 32 bits | 70 laps | Only compared for equality. `Wraps.FramesAreReadAtTheirPositions` |
| The uses of an operation's slot, 32 bits | About 140 slots are used up | Such a slot is dropped. `OperationPool.TakesNoSlotAgainWhoseIdsAreUsedUp` |
| A bulk stream's chunks, 32 bits | A lap at 7,000 a second | Only read, since 0 also means untried. Differences are modular, and 0 lasts for one chunk |
| TCP's count of segments, 32 bits | A lap in 50 minutes | Only read. `landfall top` shows no retransmissions for one reading, and a long path with a few old losses may change to BBR |
| The pool's tag against ABA, a queue's picks, ticks, sampling counts | Many laps | Only read. They are compared for equality or taken modulo a period |
| A gossiped proof's age, 16 bits | Its base moves every few seconds | Every test of some seconds passes that |
| A collective's local tags, 36 bits | 114,000 a second would be needed | Only read. They would run into a later generation's, whose process is another |
| Revoked channels, 2^22 | Thousands of views use 1% | A stated limit, which is 466,000 views in one stage at nine channels each |
| Generations, terms and sessions of 32 bits or more; ids, the log's indices and the output's sizes of 64 | No lap | |

## The peak

`load/fault_at_peak` has eight ranks on links of 50 Mbit/s, with 50,000 to 173,000 transfers in flight on each, and rank 0 as a hub.
The hub or another rank is killed, paused or cut off. `load/hiccup_at_peak` pauses or cuts off the hub for 4.5 s. **No run had a wrong
byte.** Within the stated round trip of 2 s, no healthy peer was lost.

| Links and queues | Runs | The slowest error | Remark |
|---|---|---|---|
| 50 Mbit/s, 20 ms | 31, and 10 hiccups | 6.1 to 9.1 s, but 10.0 and 10.3 s | See below |
| 100 Mbit/s, 2 ms | 2 | 11.3 and 11.5 s | See below |
| 20 Mbit/s, 400 ms | 3 | 7.8 s | |
| 2 Mbit/s, 100 ms | 3 | 8.9 s | One pair had no record for 10 s |
| 24 ranks, 20 Mbit/s, 120 ms | 2 | 8.5 s | Up to 657,000 errors |
| 20 Mbit/s, 1.1 s | 6 | 9.7 s, and once 12.1 s | Four such queues are beyond the stated round trip |
| 2 Mbit/s, 1.2 s | 3 | 8.3 s | The same. One run lost a healthy peer, since a dial timed out |

The four late runs had three jobs on four shared cores. Each loss was seen after 7.8 s, and failing up to 112,000 operations then took
up to 3.6 s. Alone that takes 0.7 s, with 73 ms of the control thread and 259 ms of callbacks. The slack is 2.2 s, so a rank at this
depth needs about a sixth of a core. When records of high priority alone asked for more than the link had, some pairs got none for 28 s
while others went on. That was not traced.
