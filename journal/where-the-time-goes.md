# Where the time goes

## The question

The user asks for one table of the main job at full size, before anything is sped up: how far it is from the
limit, when half, 90% and all of the machines finish each phase, what they do until then, and why the last are last.

One host cannot give it. Its 512 ranks would share 32 cores, so every rank would seem to wait for every other.
The largest cluster to be had has 2,048 cores, so the user's 512 machines get 4 cores each in place of 32. The
scripts are rehearsed on 8 of them, which also gives a small job to compare with. Two patterns that are hard
at this size run afterwards: `all-pairs`, in which every pair talks, and `cg`, whose sums wait for every rank.

A second question came from the rehearsal: on 8 machines, is the limit the hub's link, or the hops? One host has
no such link. So 8 machines measure bare TCP into a hub, and run the job with and without its tiles.

## The first try on 500 machines failed, by my mistake

Only 500 machines could be had, so 488 of 4 cores held one rank, and 12 of 8 cores two. I gave each rank 110 s. But
preparing a part took up to 66 s longer on some machines than on others, so the first ranks reached their limit 35 s
into the run, and the rest failed with them. I had also chained the cluster's return to the run, and so could not try
again. That cost 355 core-hours, and the two patterns never ran. **Prepare in a step of its own, and read the result before giving machines back.**

What it did show: in those 35 s the median machine was 75 to 85% idle, so 2 cores would do as well. One link of the
network's own was silent, and its pair took a detour. Bare TCP between 250 pairs had a hop of 0.98 ms for 4 KiB
(0.6 to 3.1), and a single stream carried 1.1 Gbit/s (0.2 to 2.3).

So the second try takes 500 machines of 2 cores. It runs the code from before this round's speed work and today's, and then
today's under one agent on each host, with checkpoints and a killed rank: no more than 64 hosts have run agents so far.

## The table

40 million tasks and 80 million transfers (584 GB) on **512 ranks of 2 cores, on 500 virtual machines**. The user's have 32 cores, so this is a
sixteenth of the full size. Each ran `landfall replay parts --workers 2 --cores 2 --breakdown FILE`, and sampled `/proc/stat`. *Before* is 021ac976, which has
none of this round's speed work. *After* is b921803b, and ran first. Each ran once, and gave the digest `af016f9ad7486d9d`.

| | Before | After |
|---|---|---|
| **Time, s** | **93.9** | **115.9** |
| **The limit, s:** the larger of the last two rows below | **25** | **30** |
| A hub's work over its 2 cores | 11.5 | 11.5 |
| The same over the share of those cores that the busiest hub's host gave it (47% and 38%) | 24 | 30 |
| A hub's 4.9 GB over the slowest hub's link, on which bare TCP from 7 senders carried 1.56 Gbit/s | 25 | 25 |
| **Phases, s:** half of the ranks, 90%, the last | | |
| Read and joined, from the launch | 0.8, 0.9, 1.0 | 1.7, 3.6, 3.9 |
| Memory warmed, from the launch. The first run pays for untouched machines | 1.3, 1.4, 2.6 | 4.3, 6.3, 8.2 |
| A quarter of the tasks | 21.9, 27.4, 29.0 | 24.5, 29.6, 30.8 |
| Half | 48.7, 51.8, 52.9 | 53.3, 55.7, 57.6 |
| Three quarters | 71.0, 73.1, 73.4 | 80.8, 84.7, 85.6 |
| All | 90.5, 92.1, 93.9 | 112.7, 115.2, 115.9 |
| The long tail | 1.8 | 0.6 |
| **One transfer, ms:** typical, slowest 1% | | |
| A record. Bare TCP between idle machines took 1.1, 7.8 | 2.6, 32 | 3.3, 37 |
| A tile | 13, 2,200 | 15, 2,200 |
| **The workers' time, until 90% were done** | | |
| In a task. About half of that was without the core | 12.9% | 10.8% |
| Posting, callbacks and waking | 5.9% | 5.4% |
| Waiting for a block that another rank had not made yet | 51.6% | 53.9% |
| Waiting for a record on its way | 27.8% | 27.0% |
| Waiting for a tile, or for an own task | 0.2% | 0.2% |
| Finished | 1.6% | 2.7% |
| **The machines' cores:** hubs, the others | | |
| In programs | 20%, 10% | 16%, 8% |
| In the kernel, which with the network's tunnel is mostly sending and receiving | 30%, 17% | 26%, 15% |
| Of those two, Landfall's progress threads, over the whole run | 6.6%, 4.0% | 6.0%, 3.7% |
| Waiting for a disk | 0% | 0% |
| Taken away by the machine's host | 15%, 17% | 19%, 20% |
| Idle | 36%, 57% | 39%, 57% |
| **Why the last were last** | Ranks 483 and 480 waited for others. The next 14 were neighbours of rank 247, which lost 62% of its cores | Rank 168 is a hub, with twice the work, and lost 62% of its cores. The next 15 were its neighbours |

The limit leaves out what bare TCP costs the hub's cores, so it is too low. A hub's bytes are those of the graph on 8 ranks. Clocks agreed only within 16 and 27 ms at worst,
so the split between the two kinds of waiting is rough.

## What it says

- **The job takes 3.8 times its limit, and the tail is not why.** It is 2% at most, since each step waits for its neighbours and so all ranks finish together.
- **Most machines wait, and a few hubs set the pace.** The same hub was the busiest in both runs. It was idle for 7% of the time, and its host took over half of its cores.
  The mean hub was idle for over a third. The same job took 45 to 49 s [on other days](on-512-machines.md).
- **So the cure is to move a slow host's work,** which needs drains and spares. Cheaper messages come second: the progress threads take 7% of a hub, and the kernel and the tunnel up to 30%.
- **The two runs do not compare the two versions.** Hosts took more away during the slower one. A third run, of the newer code, took 105.6 s although a fault cost it about 18 s.
  Ranks of 2 cores use no shards, so no gain was expected. On one host, `seismic-8x4-long` is level.

On 8 machines the picture is the same, with one hub. With 2 cores the job took 47.7 s, and 34.3 s with its tiles shrunk to records. In the latter the hub was idle for 2% of the time, and its host took 18%.
Bare TCP into that hub carried 2.8 to 3.4 Gbit/s, which allows 13 s. With 4 cores the job took 22.1 s. So the hub's cores limit it, and not its link.

Ranks of 32 cores meet another limit, one thread's work for each record, which [the fat rank](fat-rank.md) measures on one host.

## Agents on 500 machines

The third run had `landfall agent --restart` on each machine, with no ssh, and a checkpoint asked for every 10 s. Rank 7 was killed 30 s into it. Its agent restarted it after 0.03 s, and
work resumed after 3.5 s, of which 1.1 were reading. One link went silent by itself, and got a detour. The digest was right. The agents' exit statuses were not recorded.

As the job ended, some ranks logged peers that had finished as lost, and one said that it was interrupted. That came after the report, and is only misleading.

## A minute on one host

4.4 million tasks on **8 ranks of 4 cores,** with links shaped to 10 Gbit/s, on one virtual machine of 32 EPYC cores. Each ran once, and gave the digest `1966bb6b1c7dff42`. *Before* has none of
[the changes to the runner and the control thread](the-control-threads-share.md). *After* has them, and two that were not kept. **Its host was starved:** its cores waited 194 s for the hypervisor, against 0.6. So the columns do not compare the versions, and the first is the picture.

```sh
landfall generate seismic --ranks 8 --tasks 4400000 --seed 1 > graph.csv
landfall replay graph.csv --cores 4 --link 10gbit --breakdown FILE
```

| | Before | After, starved |
|---|---|---|
| **Time, s** | **50.4** | **57.1** |
| **The limit, s:** the hub's work over its 4 cores | **40.1** | **40.1** |
| That with bare TCP, scaled from the floor of `seismic-8x4-long` | About 46 | |
| **Phases, s:** half of the ranks, 90%, the last | | |
| Read and joined, from the launch | 0.18, 0.18, 0.18 | 0.21, 0.22, 0.22 |
| Memory warmed, from the launch | 6.4, 6.6, 6.6 | 6.6, 9.7, 9.7 |
| A quarter of the tasks | 12.6, 12.6, 12.6 | 16.8, 16.8, 16.8 |
| Half | 25.2, 25.2, 25.2 | 29.5, 29.5, 29.5 |
| Three quarters | 37.7, 37.7, 37.7 | 42.8, 42.8, 42.8 |
| All | 50.4, 50.4, 50.4 | 57.1, 57.1, 57.1 |
| The long tail | 0 | 0 |
| **One transfer, ms:** typical, slowest 1% | | |
| A record | 0.36, 2.5 | 0.44, 4.8 |
| A tile | 3.6, 138 | 3.8, 195 |
| **The workers' time, until 90% were done** | | |
| In a task | 47.4% | 45.2% |
| Posting, callbacks and waking | 15.1% | 16.8% |
| Waiting for a block that another rank had not made yet | 11.0% | 12.3% |
| Waiting for a record on its way | 26.4% | 25.6% |
| Waiting for a tile, or for an own task | 0.1% | 0.1% |
| Finished | 0% | 0% |
| **The hub's cores** | | |
| The tasks' work | 79.6% | 70.3% |
| Taken from a task, by Landfall's progress threads (14.9% in both) and by the host | 15.1% | 17.0% |
| Posting, callbacks and waking | 4.9% | 7.6% |
| Waiting | 0.3% | 5.1% |
| **Why the last were last** | All end within 5 ms of the hub, which has twice the work | The same |

The hub never waits, and the other ranks wait for it. So the 10 s over the limit are its CPU: 7.5 s for the progress threads, of which three fifths are in the kernel, and 2.5 s for posts, callbacks and the runner.

[The table after 0.6](where-the-time-goes-after-0.6.md) adds bare TCP and UCX on the same machines.
