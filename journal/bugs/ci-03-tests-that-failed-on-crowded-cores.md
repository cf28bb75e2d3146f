# Five tests failed once each on crowded cores

**Found.** By repeating the timed tests on eight cores, at a load of 150 to 250.

| Test | Cause | Change |
|---|---|---|
| `Chaos.FaultsOfSingleConnectionsHitPacketsAndKeepThePromises`, under ASan | No fault hit a packet. Draws that found the ranks still joining were spent, so a slow start gave the seed other faults, here kills and cuts. How a connection was severed also depended on how many were open | `landfall chaos` draws nothing until the ranks have joined, and draws the form first. The test is as it was. Nine runs had begun with three different faults, and now all begin with the same |
| `Keeper.TakesOffersFromACallerThatAlwaysWinsItsCore` | Its keeper is pinned and has `SCHED_IDLE`, so any other test's busy thread on that core starves it | It runs alone, as `SerialKeeper` |
| `SlowLink.ServesTheUrgentTileFirstAndLosesNoSenderThatWaits`, under TSan | Each sender filled its tile and sent it at once. Nothing kept the small tiles from starting long before the urgent one, which has 14 MiB to fill | The ranks meet after filling |
| `Flood.OfRevocationsBehindABusyControlThread` | The test holds rank 0's control thread. After 5.6 s of that, rank 1 is isolated and rightly floods no more. Its 100,000 revocations take 0.5 s of CPU, so that takes a tenth of a core or less. A sleep of 4 to 7 s before them gave the same failure, 4 times of 4 | None |
| `SlowRecords.ManyShortFaultsInARow`, under TSan | A round took 1.51 s of the 1.5 allowed, while the progress threads waited for a core 59% of the time | None |

**Wrong guess.** That the flood failed when rank 0 was held before the first heartbeat.

**Cost.** None.
