# `landfall chaos` excused hangs as the lateness of its workers

**Found** by a model-made check of [the earlier fix](record-R39-chaos-blamed-the-library.md), which planted faults in the library.

**Cause.**

- A send to a service had every late turn left out. Workers at most 2.8 s behind thus excused sends that were held for 35 s.
- Any gap of under 5 s between a worker's steps counted as lateness, even the sleep of one that had missed its wake-up for 4 s.
- A run with unjudged waits exited with 0 and deleted its records. `no_stall`, `takes_a_detour` and `error_deadline` did not count theirs at all.

**Fix.** Such a send gets only the turns around the steps that brought it nearer. The kernel's account of the worker's threads tells
sleep from lateness. Every rule counts the waits that only late turns kept within its limit, and a run with any exits with 3.

| Option | Outcome |
|---|---|
| A fixed number of turns for each send | Not built: hundreds of messages may rightly be ahead of it |
| Turns around every arrival at the service | Not built: rivals that pass a stuck send would excuse it for ever |
| A shorter limit for a gap | Not built: its length does not tell a sleep from a wait for the CPU |

**Test.** `BusyService.*`, `Recording.KeepsALateTurnButNotTheTimeOfASleepingWorker` and `Chaos.RunWithAnUnjudgedWaitIsNoPass`.
The two records with held sends went from 0 violations to 99 and 166. Three runs with the planted sleep gave 31, 9 and 11.
Two runs of seed 102 on one core with nothing planted gave no `no_hang`.

**A doubled `peer_timeout` went unseen in one run of six,** and rightly so: no peer of that run was out of reach for 10 s.
Its cuts of 10.5 and 11.7 s had a relay for part of the time, and its rank that was stopped for 10.6 s was replaced after 0.05 s.
Nobody was lost for silence. The older checker reported those cuts only because it knew nothing of relays.

**Still open.** A collective, a get and a message whose other half is not yet posted still get all late turns, but such a run is no pass.

**Cost.** Up to four reads of `/proc` every 10 ms in each process of the load. None in the library.
