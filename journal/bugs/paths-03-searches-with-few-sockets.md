# Ranks with few sockets lost peers that had a route

**Found** by fresh simulated schedules.

| Cause | Fix |
|---|---|
| A pair stayed on a dead detour while the direct route answered "busy" | It returns after 1.2 s |
| Trials that waited for a lost last word kept both sockets for 8.8 s | They give way |
| Two ends kept in step, and turned each other's trials away | One end's rounds are longer |
| A tile's dial that made way for a new route was reported to the sender as a failed attempt | It is not reported |
| "No room" from a relay counted as a fault (R26) | It is a wait |
| A peer that answered 0.1 s late never got a padded trial | It gets one after an overtaking |

**Test.** `Seeds.WithSearchesThatAreShortOfSocketsLoseNoPeer`, `Seeds.WithADialThatMakesWayLoseNoPeer`, `SharedRelays.*` and two of `DetourLimits`.
With 16 pairs at four relays, none of 50 runs loses a peer with 32 or 40 sockets, and 4 of 50 do with 22 or 26.

**Cost.** None for a healthy message.
