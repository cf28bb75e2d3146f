# What a change of the pool costs a large job

## The problem

[On 4,096 ranks](a-changing-pool-on-machines.md#what-4096-ranks-showed) a drain stalled the replay for 17 s, of which 9.4 were reading. On 12 machines it took 1 s.
And with 1 GiB a rank, [a drain](a-pool-that-changes.md#the-stall) had only been timed on a busy host.

## What grew with the job

**Every rank called the leader.** Each rank of a replay restores the index, which has a few bytes. A part that several members want went through the store, where each asker calls the
owner. Now such parts ride on an allreduce, up to 64 KiB in all, and those with most askers first. A trial program saved a tiny part on each rank, and then restored it and one common
part. These are counts on one host, for the mean rank and the busiest:

| Ranks | A save: messages received | A restore through the store: messages | Its new connections | A restore now: messages | Its new connections |
|---|---|---|---|---|---|
| 64 | 17, 73 | 16, 132 | 1.6, 52 | 14, 70 | 0 |
| 256 | 17, 80 | 16, 324 | 1.9, 244 | 14, 77 | 0 |
| 1,024 | 17, 80 | 16, 1,092 | 2.0, 1,012 | 14, 77 | 0 |

A replay that lost 8 of 256 ranks then had 128 descriptors on its busiest rank, and not 321. Its reading took 0.18 s, and 0.19 before, once each, since a call over loopback costs little.
So one host cannot show how much of the 9.4 s this was. On 1,024 ranks, neither version had recovered when the trial's 25 s were over: the first cut alone took 10 s and more on those crowded cores.

**Two loops were quadratic on each rank,** which is cubic for the job. Milliseconds of CPU on one rank, timed alone, with 32 ranks on a host:

| Ranks | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|---|
| Telling the hosts apart, in each view and each drain's save | 0.02 | 0.10 | 1.3 | 22 | 339 |
| The same with disjoint sets | 0.02 | 0.02 | 0.09 | 0.3 | 1.4 |
| Counting this host's ranks by `View::host_of`, in each save and restore. It is now one pass over a table | 0.00 | 0.06 | 1.1 | 19 | 348 |
| Dealing out 32 lost parts | 0.03 | 0.2 | 2.0 | 12 | 63 |
| The same, sorting only the 16 lightest ranks | 0.03 | 0.3 | 0.8 | 2.2 | 6.8 |

Two more were found by reading, and not timed. The table of the members' sites had 96 KiB at 4,096 ranks, which is just too much for an allreduce's tree, so each rank called 18 further peers.
It now has 64. And a rank read a graph that was not prepared once more for each part that it took over, or whose hands it had to know.

Each rank still handles tables with 16 bytes for each part. All else in a save is a fixed number of allreduces, and the commit.

**The wrong guess** was that the commits of all members overwhelm the keeper. With 512 ranks that did nothing but save, the launcher and its keeper took 1.5% of the CPU time. But a commit is settled
only when every holder has it. So one silent machine can give all others "the job's keeper does not answer", and that run had one.

## With 1 GiB a rank

These are of 3a936936 with a few prints, on a quiet host of 32 cores, in alternating runs. `bench/drain/run` has 4 hosts and a spare, at 10 Gbit/s. One state takes a link 0.86 s.

| Changed | The drain's save | Restore | Stall | Stall with the checksums beside the transfer | And with pages mapped ahead |
|---|---|---|---|---|---|
| A tenth | 0.32, 0.35, 0.35 | 0.95, 0.98, 0.95 | 1.29, 1.35, 1.32 | | 1.37, 1.30, 1.31 |
| All | 2.55, 2.33, 2.26 | 0.98, 0.97, 0.96 | 3.55, 3.32, 3.24 | 3.22, 3.21 | 3.43, 3.37, 3.46 |

After a kill, the restore took 1.88 s, once, since the new process gets its partner's copy too. `bench_saves` gave these, on two ranks, in two runs:

| | Blocks held, s | Save, s | Peak memory | Between saves |
|---|---|---|---|---|
| All changed | 0.090, 0.097 | 1.21, 1.24 | 5.01 | 3.01 |
| A tenth | 0.075, 0.060 | 0.198, 0.183 | 3.21 | 3.01 |
| A tenth, pinned | 0.005, 0.005 | 0.141, 0.148 | 2.21 | 2.01 |

So every target is met but one: **a state that changes wholly stalls the job for 3.3 s, and not 1.5.**

The guess was that page faults and checksums stood between the transfer and the link's rate. [The patch](patches/checksums-beside-the-transfer.patch) checks each message as it lands, and
has other threads map the pages ahead. The first gains 0.02 s of a restore, and the second loses. Neither was kept. The time is in the transfers: a link that is busy one way moves 1 GiB
in 0.88 to 0.91 s, but in the drain's save, where hosts send and receive at once, 2 GiB take 2.1 to 2.3 s. That was not traced.

No tuning reaches 1.5 s. The leaver's state and its partner's each need a new holder, which also gets its usual share. So some link carries two states, in 1.72 s, before the successor gets one. These were weighed on paper:

| Option | Its least stall | Why not |
|---|---|---|
| As it is | 2.7 s | |
| Copies ahead of the notice | The same | They are made already, and are of no use if all changes |
| The successor gets its state during the save, and counts as a holder | 1.8 s, and 0.3 with a tenth changed | It has no session until the leaver has gone, so it needs a second transport |
| The leaver scatters its parts once, and their holders make the second copies | 2.1 s, with 16 parts a rank on many hosts | With one part a rank, as in the replay, it is slower |
| The leaver goes before the second copies are made | 1.8 s | A confirmed checkpoint would have one copy |

## The week

`bench/goodput` is a model-made estimate, which follows the one that asked for drains and both levels. It is stricter in three ways, which are today's product. A change of the members ends a
write to the folder. A notice that comes during a change waits for it, and is a loss if its save then ends too late. And a loss during a drain's save costs that save.
These are its results on 4,096 hosts, with the 17 s above, and with one input changed at a time:

| Percent | Owned, all changed | Owned, a tenth | Spot, all | Spot, a tenth |
|---|---|---|---|---|
| As measured | 89.1 | 90.9 | 28 | 65 |
| Work resumes in 5 s | 89.4 | 91.3 | 31 | 70 |
| The drain's save takes 1.3 s a GiB, as scattering might give | 89.1 | | 43 | |
| The folder takes 1,000 GiB/s, and not 100 | 89.1 | 90.9 | 46 | 66 |

Such a spot job has a notice every four minutes, and stands still for over two of them. A write to the folder takes 22 minutes, and so hardly ever ends. Then a wave that misses its notice loses both
copies of some part, and with them many hours. So the next steps there are the successor's transport, and a write that outlasts a change.

## The phases of a change

[A trace](patches/phases-of-a-change.patch) dates each phase, and counts the keeper's requests. The job was a replay under agents, with 32 ranks in each network namespace, on 3 cores of a busy host.
Its graph was one chain, so that only one rank computes. Idle ranks alone fill 3 cores at about 600, so **the counts matter and the seconds do not.** Each cell has one run before and one after.

| | Offers to the log | Reports for each rank, until the view | A rank's CPU time in the stall, ms | The stall, s |
|---|---|---|---|---|
| 256 ranks: a host is drained | 610, 64 | 81, 23 | 56, 28 | 6.4, 3.4 |
| A rank is added | 2, 2 | 18, 17 | 27, 22 | 2.9, 2.4 |
| The keeper's host is lost. Work resumes after 15.4 and 13.9 s | 340, 32 | 57, 29 | 67, 48 | 8.1, 6.5 |
| 512 ranks: a host is drained | 773, 64 | 92, 28 | | |
| A rank is added | 2, 2 | 17, 16 | | |
| The keeper's host is lost | 234, 32 | 58, 28 | | |

The stalls of 512 ranks were 10 to 23 s before, and 17 to 26 after, when a profiler ran beside them on the full cores. 1,024 were not run.

The trace showed at once that [a host's 32 processes won the log in turn](bugs/a-hosts-processes-enter-one-at-a-time.md), each behind two reports from every rank. A profile of the rest is flat:
wake-ups on cold caches, and 3 us for each receive that the view's end fails. Tables for 4,096 parts on 128 ranks made an allreduce no more than three times as slow.

It also showed that a keeper which stood still for 3 s took every rank for silent, and then held a retirement back for 7.3 s. `LastCopies` now leaves out the keeper's pauses, and allows for the time
that a crowd needs to reach a new keeper. `LateRanks.GetNoMoreTimeForAPauseOfTheKeeper` tests the first.

Two ideas were left, since the keeper was not the limit [on machines](a-changing-pool-on-machines.md#the-phases-on-4096-ranks): serving new processes ahead of reports, and spacing the news.

### Readmission still grows with the job

A rank that is lost and comes back before it is retired needs a new session with every other, and each takes a call. These are single runs, after the changes above.

| | 64 ranks, 8 on a host | 256 ranks, 32 on a host |
|---|---|---|
| One host is stopped for about 8 s: the calls that it accepts | 1,989 | 67,603 |
| Seconds from its loss until work resumes | 1.7 | 18 |
| The network is down for 12 s: calls in all | 8,200 | About 1,000 a second and host, without end |
| Seconds from its return until work resumes | 2.0 | No view began within 2 minutes |

Calls that time out are made again, so a starved host takes nine for each pair. With one rank and a core on each machine this is linear, and should take seconds, but that was not run.
The fix is the one that new processes have: the view itself begins the sessions, with a number that the log gives, and nobody calls. It was not tried, because the keeper now learns of
dead pairs from those very calls, and its rules for blame would all change.

### 16,384 hosts

`keeper-scale` retired a silent host after 10.0 s, a silent quarter after 10.05 and an audible one after 10.5, once each on a busy host. The timeout and the keeper's patience are 9.2 s of that. One round of
reports takes the keeper's one thread about 0.3 s, and a retirement needs two, or more in a dispute. So under 10 s would take a shorter patience, or more threads.

### The start of 2,048 ranks

It took 4.3 s, and 3.7 in release 0.5. No single cause was found. With 192 ranks on 3 cores the two builds are level, at 3.3 to 3.8 CPU-seconds, and with 1,024 the newer took 2% and 11% longer on a busy host.
A rank has 12% more page faults, mostly as the control thread's heap grows a page at a time. Half of the rest is `lf-health`, whose cost follows the time that the start takes. Nothing was changed.
