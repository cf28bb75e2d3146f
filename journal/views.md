# Views

## The problem

A program that wanted to outlive a host wrote its own membership: 79 lines in a model-made trial, whose first version hung, since
ranks readmit one by one and nothing said when all had. The launcher spent its restarts on the dead host and then ended the healthy
ranks. An earlier recovery call (in patches/unshipped-features.patch) agreed among all ranks, so it could not shrink.

## What was built

[Views](../docs/internals/views.md), as entries in the log. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a view begin? | When every holder has asked and is in session with the rest | Deciding first, with readmission and a barrier afterwards. A loss notice that is still on its way then ends the new view, and a commit could come from a rank that still works in the old one |
| Who readmits? | The library, but only once the program has asked | At once. That would end the sticky failure of the program's other channels |
| How does the keeper tell busy from dead? | A thread reports, whatever the program does | Calling the accused. The keeper may be unable to call ranks |
| Who goes first? | Processes that the keeper does not hear, then the one with the most gaps | The most gaps alone. When 36 of 48 hosts vanish, each survivor has 36 and each dead one 12 |
| How do ranks wait? | They call again, 2,000 times a second in all | A held connection for each rank. The bootstrap calls have one answer each, at once |
| What may a restarted keeper do? | Nothing, until every holder has vouched for its log | Waiting for a majority. The model splits the job after 157,692 states |
| Do ranks refill an empty keeper? | At first not. Now they do: see below | |
| How does an abort travel? | The caller and the keeper each call every rank | In the heartbeats. Each rank would have to live until it had passed the news on |
| What does a spare do when it is not needed? | Exits with 0 | Throwing from `join`, which came first. An unchanged program then failed the Slurm job |

## Wrong guesses

- Only ranks that had asked reported their losses, since only they could try a readmission. In 15 of 10,000 simulated schedules the first
  to ask was retired for a partition, although it was on the larger side. Busy ranks now report those whose heartbeats have stopped, and
  none of the 10,000 fails.
- The keeper wrote its address into the job folder as it started, so a folder that no rank had used was no longer empty.
- A rank that had lost only the keeper was never retired, and the others waited with no error. A model-made trial found that.
- The same trial found that a later stage looked for a moved rank 0 on its old host.
- A keeper that shared a core with its caller kept accepting calls, and never got to their reports. Founding a job failed in 3 of 2,435 tests.

## Figures

`landfall chaos views --seconds 120`, seeds 1 to 3 at once on 4 cores, with 5, 16 and 5 ranks: 58 views, 727 commits, no violation. Work
resumed at most 0.07 s after a crash that the parent reported, and 9.2 s after a lost host. That is 7.7 s for the verdict and 1.5 s for the keeper.

With 64 ranks, seed 4 and 90 s: 17 views, no violation, 0.12 s and 9.0 s.

`landfall run -n 512 --min-ranks 500 survivor` on 4 cores, once: the log had the next view 1.2 s after a SIGKILL and 10.2 s after a SIGSTOP, and
the sum was that of one rank.

The simulator catches seven planted bugs, six of them within 24 seeds and one at seed 528. An eighth, by which a loss does not end the view,
passes 6,000 seeds, since the keeper then ends it. `Views.EndOnALossWhileTheKeeperIsDown` is for that one.

## What a week's job still lacked

A run on 512 machines, with a keeper by itself, and a model-made tester showed these.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| With no parent to report it, a crash cost 7.8 s, since a refusal may be a firewall's | Both ends keep the connection of the last report. An orderly end after one marking byte, and then a refused call, retires the rank | The neighbours' word that the port refuses: a firewall that rejects for 4 s would evict a healthy rank. A forked sentinel: a library should start no process. A connection of its own for that: it goes stale in a firewall's table, and the last report's never does |
| A dead link to the keeper | To a relay, the keeper is the rank after the last, at the address where that relay has reached it | Carrying reports in the heartbeats, which would be a second transport |
| A restarted keeper has an old or empty log | A rank whose copy extends it sends the rest in one call. The result counts as an old log, so all must vouch | Trusting one copy: the model splits the job (`TRUST_ONE_COPY`) |
| A host takes calls but drops large packets | Failed sessions are counted across views, until a commit. The third incident retires | Padding the readmission: it finds only this one cause, and leaves the tie between the two ends |
| A rank is killed after `finish` | The commit of the highest number tells the launcher. A restarted script passes the stage | Excusing every failure: a program's own check of its results would be hidden |
| A later stage lacks a rank | The gathering tree skips it, and the roster has a vacancy | Renumbering the ranks: scripts and files name them |
| A checkpoint was forgotten with the leader and the keeper's log | All members commit | Having a commit wait until a second host has read it. Idle ranks read only once a second, and those that have closed never do |

Wrong guesses:

- Counting views in place of incidents. One fault ended three views in 40 ms, as each of its stalled sessions timed out. A loss between a rank's
  last report and its entry into the view was not counted either, so the test failed 5 times in 20.
- Letting anyone write as soon as the keeper had a copy. A rank that woke with a short copy got in first, a replacement appended to that, and the rank
  with the long copy was refused for good, in 17 of 20 runs. The keeper now keeps others waiting until all have vouched, or for a report period and 3 s.
- `finish` committed without waiting for the other members. That was harmless only while a death after it failed the job.
- A spare took silence for the job's end, and left during a pause. The first cure made it wait for a stopped process that had been retired.
- A `join` that exits with 0 also ends a test that has several nodes in one process, and CTest counts that as a pass.

Figures:

| Run | Work resumed after |
|---|---|
| 64 ranks on 16 hosts in namespaces, 8 cores, once | 9.57 s (a lost host, with a spare), 9.59 s (without), 1.07 s (rank 0's process) |
| 12 ranks on 6 hosts in namespaces, each with OpenSSH's server, 4 cores, once | 10.1 s, 9.3 s and 1.4 s for the same three faults. With 1,000 other processes on those cores, the first took 13.0 s |
| 512 ranks on real machines, before these changes | 3.6 s after the log had a crash, and 4.7 and 5.9 s after a lost host's verdict. About 1 s of each was reading |

Of the last row, about 1.7 s seems to be the spare's `join` and readmission, which took five connections for each rank. It now takes three, since only
16 hosts call it back. That has not been timed on real machines.

## Waking the ranks

On 512 machines a call to the keeper is a dozen packets through a tunnel, and waiting ranks made 2,000 a second. Each also asked its own engine every 10 ms how it stood.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a rank woken? | By a notice on a second standing connection, the hotline | A byte on the lifeline. A process that dies with an unread byte resets its connection, which looks like a firewall, so the second of two crashes would cost 6 s |
| How does it then report? | On the hotline, with a call as the fallback | By a call. Each entry would bring 512 at once |
| When does it look at its engine? | When a peer is lost, restarted or readmitted, and at doubling intervals until it is ready | |
| Does a replacement introduce itself? | Not in a job with views. Its heartbeats do | The second call to each rank. The first to hear dialled a process that was still in `join`, and had to dial again |
| `landfall replay` after a view | Its tree serves the eight children together | One after another, which was about 300 round trips in a row at 512 ranks |

A rank is killed, with three spares and a keeper by itself, on loopback and 4 cores of a busy host. Each cell has three kills.

| Ranks | Until the last has the view, s: before | After | Connections: before | After |
|---|---|---|---|---|
| 128 | 0.38 to 0.61 | 0.32 to 0.37 | 1,436 to 1,958 | 485 to 735 |
| 256 | 1.73 to 1.93 | 0.50 to 0.82 | 3,539 to 4,094 | 904 to 959 |

The keeper's CPU time fell from 0.31 to 0.13 s at 256. The parts were not timed alone, and the last row of the first table is not in these figures.
With the hotline but still the look every 10 ms, 512 ranks on those 4 cores did not get their view in 30 s.

## A rank that dies while the keeper is down

A new keeper cannot tell a dead rank from one that the old keeper went on with, alone and behind a partition.

| Evidence | Verdict |
|---|---|
| The rank's host refuses calls | Rejected. So does a firewall, and a lost host refuses nothing |
| The log is in a job folder, so it is whole | Rejected. A restored snapshot looks the same |
| Let only majorities go on | Rejected. 12 of 48 hosts must survive a mass pre-emption |
| The old keeper's last notice, and then the orderly end of the hotline | Chosen. It needs no clock |

It takes most ranks as witnesses, each for one keeper only, and only of a keeper that was sure. The model splits the job without any one of the three.
A keeper whose host falls silent leaves no such evidence. A rank that is missing then still needs `landfall retire`, and no rule can spare that while minorities may go on.

## One bad host retired all the others

A model-made tester found it. The rank of a host that drops large packets was retired at its third incident, and restarted there with a clean count. Its partners kept theirs,
so the next break retired all of them, with every copy of the checkpoint. Letting the restart inherit the count would not cover a second bad host. Now each break is first laid
to one end, by how many hosts that end's host has failed with, and only then are incidents counted.

## A restart that cannot get back in

A restarted process entered the log first, and called the other ranks afterwards. On a host that reached only the keeper, each one cost the others 15 s, and the next came before their view did.

| Cure | Verdict |
|---|---|
| The keeper stops waiting for that rank | Rejected. The next entry ends the new view at once |
| Each restart waits twice as long as the last | Rejected. It also delays a rank that merely crashed twice, and every attempt still costs 15 s |
| Enter after the whole roll call | Rejected. A second dead rank holds that up for 9 s, and the view would begin without the newcomer |
| Enter after one rank has answered and called back | Chosen. It costs a few calls, and the rules of the log stay as they were |

The others now have their view 19 s after the cut, of which 10 are the wait that `--restart` asks for. Before, they had none after 40 s.

A model-made tester's job with `--fan-out 2` finished its work and did not exit. The tree was not the cause. The mock hosts' stand-in for ssh outlived their networks, as a real one does
on a management network. So four ranks were restarted where they could reach nothing, and the launcher waited for their `join` to time out, after which it would have failed the finished job.
It now ends such ranks when the last view's members have exited, and moves one to a spare if it fails first. The same schedule then exits with 0.

## Left open

- A rank that is restarted on a host that takes calls but passes no blocks is retired again and again, and the job makes no headway. `landfall run` moves it instead.
- A joining process has no detour to the keeper, since it has no roster yet. Neither has `Node::abort`.
- The simulator has no lifelines, no relays to the keeper and no host that drops large packets in its schedules of views. Real processes test those.
- A replacement still makes two connections to each rank: one in its roll call, and one to be readmitted.
