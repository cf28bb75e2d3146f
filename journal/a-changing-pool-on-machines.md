# Takeovers, drains, shards and urgent channels on separate machines

## The questions

On one host, ranks in namespaces share a kernel, a clock and a disk, and a lost host is only a detached link.

1. Does the main job give its digest when the keeper's machine is really destroyed, another is drained and destroyed, and two are added? How long does each stall it?
2. Does an urgent channel shorten a record's tail when the two ends have separate kernels, and a hop takes a millisecond?
3. Do shards gain there? The machines have at most 8 cores, so shards are forced.

Twelve machines are the fewest for the first: 8 ranks, 2 spares and 2 to add. One has 8 cores, for the third question, and the others 4.

## The answers

These are of aa3d7113, on virtual machines whose traffic goes through a tunnel on their own cores. Speeds vary between runs and machines.

### The pool

A seismic graph of 3 million tasks, with an agent started on each machine and a checkpoint every 10 s. Each ran once.

| Run | Seconds | Digest | Every remaining agent's status |
|---|---|---|---|
| Calm, on 8 ranks | 95.0 | `fd7a29fb6ea3bf7c` | 0 |
| With the events below, ending on 10 ranks | 105.2 | The same | 0 |

| Event | What followed |
|---|---|
| The machine of the keeper and rank 0 is destroyed | A spare's agent took over after 2.8 s. Work resumed after 11.1 s, of which 7.6 were the ranks' timeout |
| SIGTERM to an agent | Its machine could be switched off after 4.7 s, and was later destroyed. The job stood still for 1.0 s |
| Agents start on two machines that the hosts file lacks | Their ranks joined after 7 s. The job stood still for 1.2 s |

Two things to mend: ranks log a planned departure as a lost rank, and the view's end is explained as "the keeper has heard of its end", even when nobody has ended.

### Urgent channels and shards

Three alternating runs each, in the order taken.

| | With | Without |
|---|---|---|
| Urgent channel, `seismic-8x4-urgent`: an urgent record's p99, ms | 8.8, 9.4, 8.3 | 8.7, 8.5, 13.9 |
| Its run time, s | 5.3, 6.0, 5.4 | 5.1, 5.2, 7.0 |
| Urgent channel under tiles, all cores busy: p99, ms | 15, 17, 17 | 19, 51, 24 |
| The tiles' goodput, Gbit/s | 1.5, 1.2, 1.5 | 1.3, 1.7, 1.8 |
| Two shards on 8 cores, 7 neighbours, tasks of 50 us: thousands of records a second | 52, 52, 51 | 54, 56, 57 |

- **An urgent channel gains nothing in the graph here,** and perhaps a third under tiles, at a lower goodput. Every packet waits for the tunnel's own process, which competes
  with the workers, and the clocks agree only within 1 to 3 ms. So these machines cannot show a tail of 0.4 ms.
- **Forced shards lose 7%.** One thread carries 55,000 records a second with ease, so the limit lies elsewhere, probably in the tunnel. That is why an engine splits only under overload.

## The next question: 4,096 ranks

One host can start 4,096 ranks, but loses some as soon as they all wait for each other. So it cannot say whether the main job runs on that many, and outlives
the loss of the keeper's machine, a drain and an addition there. 128 machines of 4 cores hold 32 ranks each, which is 8 on a core and 500 MB a rank: fewer would repeat
the one host's crowding. Two more are spares, and one is added. The tiles are shrunk to fit.

### What 4,096 ranks showed

These are three single runs of d476e439, with an agent started on each machine. The graph had 40 million tasks, with `--block-scale 0.01`, and each rank one worker.

| Run | Outcome |
|---|---|
| With `--restart` and two spares | **No view began in two minutes,** and I ended it |
| With `--min-ranks` alone | 45.9 s, after 16.3 s to start. The digest was `ade11f274c1b061b`, and the status 0. A record took 2.2 ms, and 23 at the p99 |
| The same with a checkpoint every 8 s, the first machine destroyed, a drain and an addition | The same digest after 107 s, on 4,033 ranks. Every agent that stayed gave 0 |

One rank gives the same digest, in 159 s with `--work-scale 0.001`, which changes no digest.

So the job runs at this size, and outlives all three. But the control plane does not yet do so in good time:

1. **Moving a host's ranks makes a storm.** One machine was retired at the start; its host had taken about half of its cores. Each of its 32 successors then called all 4,096 ranks,
   in the roll call. The spare made 565,000 calls and repeated 1.8 million SYNs, which filled its tunnel. After 43 s it was given up, and the next spare got the same ranks.
   Meanwhile all other ranks waited for a view, though the manual allows a restart 10 s. The roll call has to go.
2. **A healthy keeper's machine was lost at the start** of the third run. Another agent took over 15 s before that machine was destroyed, and its 32 ranks were retired.
   So the destruction hit a machine that was already out, and **the loss of a working keeper is not shown at this size.** I did not see why it fell silent. In the first run,
   its tunnel and the machine's own network process took 1.4 cores, and the supervisor's process 0.7.
3. **Four saves failed** with "the job's keeper does not answer", and no ordinary save is logged as done. The keeper then ran beside 32 busy ranks on 4 cores. This is not traced.
4. **Changes are slow.** The drained machine could be switched off after 14 s, and the job stood still for 17 s, of which 9.4 were reading. The added rank joined after 56 s,
   and the job then stood still for 13 s.
5. About 290 links were reported as dead and got detours, from the start on. The calm run had none.

## The last questions, for release 0.6

1. Between separate kernels, how do shards and urgent channels fare beside the best other library? The first run had none. Eight machines answer that: one of
   8 cores as the fat rank, and seven of 4.
2. The user has one rank on each machine, so a lost machine moves one rank and not 32. How long does a job of 4,096 ranks stand still when the keeper's machine, the
   drained one and the added one each hold one rank? The week's model needs those times. It takes 128 machines for the other ranks, and five for these and the spares.

### Beside the other libraries

Four alternating runs of 5f2184d3, in the order taken. The fat rank's host took a quarter of the time that it wanted, and the same set-up varies by a factor of two.
UCX and ZeroMQ slept, with four lanes by peer for `fat` and a lane for records in the graph. They were not tuned on these machines. All graphs gave one digest.

| `fat`, 8 cores, 7 neighbours, tasks of 50 us | Thousands of records a second | Median |
|---|---|---|
| Landfall | 38, 36, 57, 66 | 47 |
| With one shard forced | 41, 50, 56, 60 | 53 |
| With two | 34, 45, 61, 66 | 53 |
| UCX | 63, 52, 95, 81 | 72 |
| ZeroMQ | 41, 52, 87, 71 | 62 |

| `seismic-8x4-urgent` | Seconds | The marked records' p99, ms |
|---|---|---|
| Landfall, with an urgent channel | 9.7, 7.4, 5.5, 4.5 | 16, 16, 8.5, 6.0 |
| Without | 6.7, 8.6, 5.7, 5.5 | 11, 13, 11, 8.7 |
| UCX | 5.8, 7.2, 4.4, 8.6 | 9.0, 11, 9.0, 18 |
| ZeroMQ | 5.4, 4.9, 3.9, 6.9 | 12, 13, 8.5, 17 |

**These machines show no gain from shards or urgent channels, and Landfall behind the other libraries:** UCX led `fat` in all four rounds, and ZeroMQ the graph in three.
In the one round whose details I read, the workers were idle for four fifths of the time, and a record cost Landfall and UCX the same 34 us of CPU. So the tunnel
bounds all of them, and what differs is how each copes with it. One of Landfall's records in the graph waited 2.4 s, where UCX's slowest took 50 ms. That is not traced.
The other libraries had the system's congestion control.

### One rank on each machine that comes or goes

Two runs of f858b78d, with the graph of 4,096 ranks and a checkpoint every 8 s. The first view began 28 s after the agents' start.

| First run | Seconds after the keeper's machine fell silent |
|---|---|
| Another agent has taken over | 4.5 |
| Rank 0 is moved to a spare | 10.6 |
| Work resumes, after 4.9 s of reading | **20.5** |

The silence is dated by the ranks' 7.7 s without an answer. The digest was `ade11f274c1b061b` after 84.8 s, no link got a detour, and no other rank was lost.
My script waited at the wrong machine for the new supervisor, so the graph had ended before the drain and the addition. A second run had those two.

I gave the machines back before I saw that the second run's main log had been too large to fetch. So **its digest is unknown**: all 130 agents whose logs I have,
and that were not drained, gave 0. Its stalls come from the median machine's load, in samples of 2 s.

| Second run | |
|---|---|
| SIGTERM to an agent, until it exits | 7.9 s |
| The job then stands still | About 11 s |
| An agent starts, until the job stops for it | 6 s |
| The job then stands still | About 12 s |

**After the addition the job ran at half speed for 75 s, to its end.** The median machine used 2.0 cores and not 3.7. The new rank's machine got 100,000 packets a second, where
the spare with one rank got 2,600. Probably the replay gives a new rank a little of every other rank's work, so that it talks to all of them and its tunnel is the limit.
It should take whole shares from a few. That is in the known issues.

With the stall of 11 s, the week's model gives 89.2% on 4,096 owned machines, and 28% on spot ones.

## The phases on 4,096 ranks

**The question:** where do the stalls go, now that [a host's processes enter together](changes-of-a-large-job.md#the-phases-of-a-change)? One host cannot say, since its ranks' idle cost fills
its cores. This is one run of c557d221 with [a trace](patches/phases-of-a-change.patch), on 128 machines of 4 cores with 32 busy ranks each. The first keeper's machine and the added one had one rank.
It gave the digest `ade11f274c1b061b` and the status 0, on 4,075 ranks.

The times are seconds, for the median of about 105 traced ranks. No traced rank began to work over 0.4 s after the median.

| Phase | One rank is added | A host of 32 is drained, with 10 spare slots | The keeper's machine is cut off |
|---|---|---|---|
| From the cut until ranks lose it. The takeover took 4.2 | | | 7.7 |
| Until the old processes are retired | | 1.0 | 2.5 |
| Until 22 ranks without a spare are given up, in an entry each | | 2.7 | |
| Until the new processes are in the log | 0.9 | 1.0 | 0.8 |
| Their roll call and first heartbeats, until all are ready | 1.8 | 3.0 | 2.0 |
| Until the median rank has the view | 0.4 | 0.4 | 1.0 |
| Until the last has it, and has freed its last turn | 1.2 | 1.9 | 1.4 |
| `restore`: 10 or 11 allreduces | 2.3 | 3.9 | 2.5 |
| The runner, the clocks and the first receives | 1.4 | 2.5 | 1.0 |
| **The job stood still** | **8.1** | **16.4** | **18.9** |
| Before | 12 | 33 | 20.5 |

The drained machine could be switched off 13 s after its SIGTERM, and 26 before. The added rank stayed idle.

- **No one phase is the cause any more.** A change is about 25 steps that each wait for the slowest of 4,096 ranks. An allreduce took 0.1 to 0.45 s, and once 0.9, whether it had 8 bytes or 80 KiB.
  So the wrong guess was the size of the tables. A rank used only 90 to 200 ms of CPU time in a whole stall, which is 0.7 to 1.6 s at 8 ranks on a core. The rest is waiting for other ranks, and was not split further.
- **The keeper was not the limit.** It answered up to 21,000 reports a second, on half a core.
- Two things were changed afterwards, and have not run on machines. New processes pass the entries that give up other ranks, behind which they had waited. And the replay has one barrier less.
- Freeing the last turn took rank 0 up to 0.7 s. [Doing that while it waits for the view](patches/free-the-turn-while-waiting.patch) killed a rank in 2 of 10 crowded runs of a test, and was dropped.
  Only the next view proves that no receive of the last one is left, so the runner would first have to count its operations through a failure.
- **Under 4 s would take fewer steps.** `restore` could merge its agreements into 4 or 5 allreduces, and the supervisor could give up a host's ranks in one entry. By the table, that leaves about 6 s for an addition on these machines.

### The start took 110 s

All traced ranks had joined after 16 s. Then a few ranks were lost, and one machine's tunnel stalled. The keeper retired that machine's ranks a few at a time over a minute, some of their successors too, and
1,800 links got detours. The first view began after 98 s. A drain that came just then got no save within its 25 s, since the first one came due after 21.

**The likely cause is readmission, which takes a call for each pair.** A rank that is lost and then answers again is called by every other, and calls them. One rank peaked at 4,314 sockets, and 2,517 ranks had a connection to one that was then retired.
For a machine with 32 such ranks that is 131,000 handshakes, of which a tunnel passes 2,800 a second, so it stays unreachable. [One host shows the same](changes-of-a-large-job.md#readmission-still-grows-with-the-job).
