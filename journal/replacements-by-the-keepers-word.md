# Replacements by the keeper's word

## The problem

On [4,096 ranks](a-changing-pool-on-machines.md#what-4096-ranks-showed), moving a host of 32 ranks made 565,000 calls, and no view began. The roll call was
only the first of several costs that grow with the job and fall on one host. The others were found by reading the code.

| Cost, for 32 of 4,096 ranks | Was | Is |
|---|---|---|
| The roll call | 131,000 calls, 65,000 at once, and repeated while old leases ran | Ranks acknowledge in their reports. A replacement calls 16, and at most 128 at once of those that do not report |
| The first sessions | Every rank called each newcomer to readmit it, and each newcomer called every rank to ask | They begin with no call. The view is the proof that all have admitted it |
| A `join` of over 6 s | Every rank called the newcomer, to see whether it had died | Not while the keeper hears it |
| A host that is 2.5 s late | Every rank called one of its ranks ten times a second | 32 ranks call each |
| A keeper that is 0.4 s late | Every rank dialled it again, through relays too, and repeated its request | They wait 0.75 ms more for each rank, up to 3.5 s |
| The start of a job that recovers | Each rank read the log every second, so those that still waited fetched the roster of 256 KiB from the keeper | Those that wait only for the roster take turns, 32 a second |
| A rush of dials to the keeper | Each rank added three relays after a quarter of a second | In a job of over 333 ranks, one relay, after up to 3 s |
| A parent that is late at the start | All ranks below called rank 0 every second | They take turns, 256 a second |
| A lost host | Every rank dialled each of its ranks, to readmit them | The same 32 do, until one gets an answer |
| `Suspicion` after a cut | Every broken pair | 32 of each rank's, evenly spread |

## Choices

- **The roll call stays for ranks that do not report.** A job may have no keeper, and a program without views never calls one.
- **Why a sample.** With none, every small job would depend on the keeper for each replacement, and would wait for the next report. The sample also gives the hosts that
  must call the newcomer back. A job of up to 17 ranks calls all, as before. The simulator's jobs are that small, so it also ran with a sample of one.
- **The wait for old leases** is two flags in the report, and not a time, which would make every report differ from the last. A flag may be older than a departure
  that the same rank has told the replacement of directly, so it counts only once that rank's own time has run out.
- **A newcomer counts against a lease** from the entry on, as unheard. The keeper's word covers the gap.
- **A rank used to ignore the log about a peer that had closed.** With no fence to follow, it would have taken that peer's next process even after the log had ended that too.

The simulator's views schedules got stuck in 12 of 5,000 seeds before these changes, and in 11 after. Its operator named the dead once, left out a rank that was still
joining, and never came back. It now comes back once, for that rank alone. To go on naming all the dead could hide a later hang.

## The question for separate machines

One host cannot keep 4,096 busy ranks alive. Does the main job on that many now outlive the loss of a working keeper's machine, a drain and an
addition, with spares, and is it back at work within 20 s? What do the keeper's machine and a spare's spend meanwhile? Seven machines rehearse the scripts, and 131 answer.

## What they showed

The machines had 4 virtual cores and 32 ranks each, and their hosts often took a third to a half of those cores. A machine's tunnel was full at about 2,800 handshakes a
second. These are single runs, and **no change was timed by itself.**

| Run | Outcome |
|---|---|
| Two starts | They failed, since the ranks' usual ports lay among those that this kernel gives to callers. Ports in the hosts file mended that |
| A small graph | The first view began after 8.9 s, and the status was 0 |
| The main job, twice | **No view began.** In the first, some ranks were lost 13 s in, and every machine then made thousands of calls a second. In the second, which followed on the same machines, calls to the keeper filled its tunnel from the start |
| The main job, with the table's rows for the rush, the late parent and the lost host | The digest `ade11f274c1b061b` on 4,097 ranks. No healthy rank was retired, no save was logged as failed, and all 128 agents that stayed gave 0 |

| In the last run | Seconds |
|---|---|
| From the start to work | 15 |
| The keeper's machine is destroyed, until a spare's agent has taken over | About 4 |
| Until its ranks are moved | About 10 |
| Until work resumes | **About 50,** of which 4.5 were reading. The target is 20 |
| SIGTERM to an agent, until it may be switched off | 26 |
| From the leavers' exit until work resumes | 33 |
| An agent is added, until its rank joins, and until work resumes | 16, and 26 |

The supervisor's process took 0.1 to 0.3 of a core while the job worked, and 0.5 at most. About 115 links got detours. During the recovery an ordinary machine made under 30 calls a
second. The spare had both the keeper and the 32 new processes, its tunnel was full for most of 35 s, and its host took up to 2.5 of its cores.

## Not done

- **The 20 s.** I did not trace the 35 s. Two likely parts: all ranks report four times a second while they wait, and again at each of the 32 entries; and the replacements
  race for each index of the log. The keeper could enter a host's replacements together, and tell waiting ranks to report less often. The same race starves one replacement
  beside very frequent commits, as seed 730008 of `simulate-plane` showed.
- A host that is lost and then answers before it is retired still gets a call from every rank.
- An entry that retires a quarter is still 256 KiB for each rank.
- Seeds 730127 (`only_a_majority`, in a job of two) and 730251 (`hiccup_costs_time`) fail with and without these changes, and are not traced.
