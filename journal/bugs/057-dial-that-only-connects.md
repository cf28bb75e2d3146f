# A dial that connects and then hears nothing

**Found by** a model-made fault test, with a firewall that passes SYN and SYN-ACK and nothing after.

**How it showed.** The record or tile that needed the connection stayed pending for ever.

**Cause.** A dial that had connected passed for one to a slow peer, unless a proxy was known to be in the path.

**Fix.** It is a fault when TCP has not acknowledged even the knock of the dial's rival. A slow peer's kernel does
acknowledge it, so this adds nothing to the false losses of crowded cores, as a plain timeout would.

**Test.** `StalledDial.ThatPassesOnlyTheSynFailsBothEndsInTime`, for a record and for a tile, on real processes.

**Cost.** One `getsockopt` for each rival that is replaced.

## When only the callee's data is dropped

**Found by** a model-made test of that fix. The knock was acknowledged, and both ends waited for ever.

**Cause.** To the caller that is just like a peer on a crowded core, which took up to 9 s to answer in the dense start.
Only the callee knows which it is.

**Fix.** The caller asks it by relay. The question passes through the callee's listener and its control thread behind every
earlier caller, and is answered only if all of those have been sent their challenges. The rival has then failed. A busy
peer says nothing, and the rival is kept, so it also gets fewer calls than before. If heartbeats have not come for 4 s from
a peer that the data path shows to be running, no answer could come either, and that counts too.

| Other option | Why not |
|---|---|
| A plain timeout | It loses peers on crowded cores |
| The callee resets a connection whose challenge TCP has not acknowledged | A relay acknowledges it, and the reset may be dropped too |
| A bit in each heartbeat for "behind with my callers" | It costs every rank something for every other |

**Tests.** `DroppedAnswers.OnNewConnectionsFailBothEndsInTime`, on real processes, which failed as a known issue before, and
`Calls.*` in the simulator.

**Cost.** Two kinds of notice.
