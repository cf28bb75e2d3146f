# Tiles waited for over 8 s while records took a detour

**Found** by `landfall chaos --seed 102` on overloaded cores: 297 sends of a rank that only two of 18 others could hear.

**Cause.** The simulator shows that symptom once every host waits tens of milliseconds for a core. There were two causes.

- Each end searched for its own route. Records take the one connection that either end has dialled, but a receiver dials for its tiles.
  So they began a second search, 1.2 s after the first had ended, and with a fresh clock.
- The muted rank's 16 searches shared 33 sockets, which trials on dead links kept. They ended in waves 2.5 s apart.

**Fix.** An end that takes a detour tells the other, which takes it too. Trials may borrow up to 128 sockets, where it was 16.

Each cell has the runs that lost a peer, and the mean of each run's longest wait for a tile beside its record, with 19 ranks.

| A host waits for a core | Before | Both ends take the detour | And 128 sockets |
|---|---|---|---|
| 20 to 38 ms | 0 of 7, 6.0 s | 0 of 7, 3.4 s | 0 of 7, 2.0 s |
| 40 to 76 ms | 2 of 8, 4.5 s | 1 of 8, 6.7 s | 0 of 8, 3.8 s |
| 60 to 114 ms | 7 of 8, 7.5 s | 3 of 8, 6.8 s | 0 of 8, 5.3 s |
| 80 to 152 ms | 8 of 8 | 8 of 8 | 2 of 8 |
| 120 to 228 ms | 7 of 7 | 7 of 7 | 7 of 7 |

The last two columns have the [new verdict](../one-verdict.md) too. The last two rows are still open.

**Test.** `Detour.ThatOneEndHasFoundCarriesTheOtherEndsTilesAtOnce` and `Detour.ThatManyPeersOfOneBusyRankNeedHoldsUpNoTile`.

**Wrong guesses.** Two overlapping cuts alone, with one pair's traffic, stall nothing. Borrowing a socket before evicting a slow trial,
or borrowing 256, gained nothing. I ran seed 102 on real processes with the release and the first fix, and traced one run of each.
Every matched send among their six slowest pairs had waited for a stopped process. So that the 297 sends had these causes is inferred.

**Cost.** One notice for each change of route. A rank with many dead links uses more sockets while it searches.
