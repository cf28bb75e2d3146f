# The launcher in the simulator

## The problem

Most of the bugs that model-made tests found in 0.6 were in `tools/launch`, and no simulator drove
it. A script for one fault takes 10 to 60 s, and some bugs needed hundreds of tries or `strace` to
show. `simulate-plane` had threads, clocks and TCP, but no processes.

## Where the seam is

| Option | Verdict |
|---|---|
| Rewrite agents and the supervisor as state machines | Not tried. It would test other code than had the bugs |
| Stand-ins for whole files of `process/`, and for the printing | Not built. While the simulator was written, others added a method to `Process`, a rule to `SignalQueue` and a new file. Each would have broken the link or been left out |
| Simulate `vfork` and `exec` | Not tried. It needs a function that returns twice, and `clone` with `CLONE_PARENT` |
| **System calls, and stand-ins for single functions** | Chosen. The linker takes the first of two definitions, so the rest of each file stays. A calm job ended with 0 at the first run |

A process's static variables are the other half. The signals' pipe, the notes and the accounts of
the standard streams are one for each process. A linker script gathers them in one section, which is
swapped when another process gets the turn, as SimGrid does for MPI programs (from memory). The
shipped code needs no change for that.

## What went wrong

- **The section first had the launcher's whole `.data`.** That made it 521 bytes in a release
  build, and 830 KB with the sanitizers' tables. One test then took 81 s, and now takes 1.3 s.
- **Then it had too little.** A new variable of the notes began at -1, and so was in `.data`. All
  ranks shared it, and one schedule in 15 ended with "its program ended without calling exit". A
  variable that is left out fails in such a way, and not at the link.
- **The first long search seemed to hang.** That was a real bug, [a loop of
  calls](bugs/first-host-is-called-without-a-pause.md). The rule against it first allowed 300 calls
  in a quarter of a second. Twelve ranks that had just lost their keeper made 316, so it allows 1,000.

## Does it find the known bugs?

It was built on 04f7acb0, which lacks the fixes below, with only the loop of calls mended. Each
episode had seeds 1 to 100. The story of one seed in each row was read, and is that of the bug.

| Bug | Episode | Failing | A seed |
|---|---|---|---|
| A first host that reboots quickly ends the other agents | `lost_host` | 4 | 20 |
| A host with a full disk wins every election | `full_disk` | 11, and 10 more that end a process, as in the row above | 2 |
| Ranks that are late after an outage are retired | `outage` | 1 | 40 |
| A spare is not used after its hiccup | `spares_hiccup` | 2 | 1 |
| A host that returns after SIGTERM undoes work | `notice` | 14 | 13 |
| Notices to half of the hosts leave no supervisor | `notices_to_half` | 11, and 19 more as in the row above | 3 |

The third had its first fix by then, so that row is what the fix has left. No fix was taken out of
later code, and `tests/sim/planted` has no patch for the launcher yet.

## What it has found since

Only the first has been shown on real processes. The others are leads.

| What | Seeds | State |
|---|---|---|
| The loop of calls | Nearly any in which the first host returns | Fixed |
| A host with a full disk won three elections, when the lost host had a new agent at once | 1 of 60 of `full_disk` | Fixed by 08c6e0ab |
| A step is undone when a host returns within about 0.5 s of a commit. From reading, the keeper applies the plan at a commit that it still has in a member's last report. The program passes `view.notice()` to each commit, also an empty one | 8 of 900 of `notices_to_half` | Open |
| A host leaves while the supervisor hands over, so its drain stays open. Its next agent is welcomed, and then released with 143 | 3 of the same 900 | Open |
| A host that is 3 to 6 s late after an outage loses its ranks. Mostly the outage is under 8 s, so nobody has been lost yet and the keeper counts from the cut. In one, all had lost each other, and the rank was retired 3.5 s after the end | 6 of about 1,000 mixed schedules | Open |

The open ones have expected failures in `tests/sim/launches`. No checker excuses them, so a long
search still fails.

A calm schedule takes 0.07 s, and a mixed one about 0.5 s on a busy machine.

## Next

Start agents over a simulated ssh, for attached and detached jobs. Add overlapping faults, long cuts
and pauses of one host, growth, and failures of `fork`.
