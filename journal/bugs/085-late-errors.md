# Errors that still come after 10 s

**Found by** the simulator's fresh schedules, and by model-made tests of a changed address and of a CPU quota.

| Fresh schedules that break a rule | Before | After |
|---|---|---|
| 100,000 ordinary ones | 15 | 13 |
| 20,000 of flows | 311 | 19 |

Other fixes, among them the new `join`, lie between the two columns, and [the rule for flows changed](080-faults-of-single-connections.md)
too. Of the 13, two errors took over 10 s and ten took 8 to 10 s. One was a loss after a fault of 6 s, which the checker did not excuse.
Of the 19, two kept one socket too many, and the rest were late.

**Mended.** A sender dated a tile's stall from 0.5 s before its receiver's first retry, which comes after 1.2 s. The retry now
says how long the silence was. With a receiver that pauses meanwhile, the error came after up to 9.0 s. It now takes 7.8 s, or
up to 8.6 s if the pause begins just before the retry that would decide.

**Open.** None of these has had a fix built.

| Case | Why |
|---|---|
| A hiccup, and then calls for a tile fail | The receiver must try for 5 s to tell the second from a hiccup. After a first of 5 s that leaves no slack at all |
| One end gives up, while calls fail and the pair's only connection for heartbeats is dead | The notice has no way to go, so the other end needs its own 7.7 s. A last frame on the records' connection could carry it |
| A receiver closes while its confirmations are stuck | The sender's timer starts only at the refusals. It could start at the news of the close |
| A sender's host changes its address | Until it sends, it is a live peer that has not posted. Losing every rank that cannot be called would lose pairs whose records pass. The sender would have to dial the tile's connection |
| More bad paths than sockets | Each path needs its own failed attempts, since only a node's own evidence loses a peer |
| A tenth of a core | The threads that judge wait for the quota too |

`landfall chaos` still has no faults of single connections.
