# The checks after the last fixes

All are model-made. They ran on one machine with 32 cores.

| Check | Commit | Result |
|---|---|---|
| Clients' records against every promise, in nine profiles | 06f7b1d | 27 of 27 runs pass: 9.1 million records and 150 faults |
| The same, with all ranks of a job on one core | c4b0e15 | 15 of 18 pass. In three, tiles waited 11 to 14 s and then succeeded. There was no control |
| `landfall chaos` for 45 s each, with everything, restarts and connections | c4b0e15 | No violation in 4.6 million operations and 86 faults. The slowest error took 7.7 s |
| Scripts of wrong answers and of incarnations | 06f7b1d | 65 of 73 hold. The other eight expect a replacement to join where it now [waits or refuses](fencing.md) |
| The other scripts | edbb083 | 202 of 216 hold: see [those that changed](scripts-that-changed.md) |
| The suite on two cores | 53dc83b | Only `adapter.libomp` failed, by its timeout. A test had left idle-class threads in libomp's pool. With that mended it took 41 s |
| The heavy tests | c4b0e15 | 45 of 52 pass, and four show their known issues. The other three are below |

`Heavy/Depth.CancellingReceives` [fails](bugs/new-cancel-among-many-sets.md) at 50,000, and I did not run it to its end at 500,000.

`HeavyWakeUps` had not finished after its 560 s on 26 cores, and no operation had timed out. On two cores it passed in 277 s.
On the 26, its short form of a hundredth the length took 3.5 to 5.3 s, and 4.1 to 4.3 s at the release. So I take it for slow
wake-ups of idle cores. The test is unchanged.

## Simulated schedules

These ran at 06f7b1d, on fresh seeds.

| Rule | 800,000 ordinary | 200,000 of flows | 200 large |
|---|---|---|---|
| `error_deadline` | 55 | 33 | 1 |
| `no_stall` | | 126 | |
| `healthy_pair` | 30 | 13 | 3 |
| `settles` | 1 | 6 | 4 |
| `cancel_takes_later_ones`, [since fixed](bugs/new-cancel-of-a-failing-receive.md) | 2 | 1 | |

No other rule was broken. I did not trace the others one by one. In all but one of those of `settles`, a rank held one to eleven
sockets more than the rule allows an idle one. In that one, it dialled twice when it should not have.
