# Faults of single connections gave errors after 10 s

**Found by** a model-made test that gives each of 24 pairs its own fault of old connections and of new dials.

**How it showed.** With [the blocked port](056-blocked-port.md) and [the dead dial](057-dial-that-only-connects.md) mended,
nothing hung. But with all old connections silent and calls to the sender dropped, a tile failed after 10.0 s.

**Cause.** The records' connection is repaired first, which takes 1.3 s. The tile's timer then began with its first failed
dial, and not 1.2 s earlier, when its stream fell silent.

**Fix.** It begins with the silence.

**Test.** `FlowFault.SilentConnectionsToASenderThatTakesNoCallsEndInTime`, on real processes.

**One hang was left,** which a simulated script showed. If a path between two ranks passes only handshakes, one end gives up,
but its notice cannot cross, and each handshake proves to the other end that all is well. Handshakes for heartbeats now
carry the notice. `Relays.ThatPassOnlyHandshakesBetweenTwoRanksLeaveNeitherWaiting` failed before that.

A model-made test of the fixes found another. A rank that gets no data takes its peer for long gone, and so never sent the
notice, although its own direction worked. It now tries four times regardless (`Relays.ThatSwallowAllThatOneRankIsSent...`).

**Cost.** Four notices for each peer that is lost by silence.

## What the simulator's schedules of flows showed

When they were added, 311 of 20,000 failed. 170 were [dropped answers](057-dial-that-only-connects.md). Two more hangs remained:

| Hang | Fix | Test |
|---|---|---|
| A refused sender probes again after each repair. The probe was acknowledged, which counted as progress, and the record behind it was dropped, for ever | On a connection under 1.2 s old, only a message or a frame that is not about room counts | `Calls.OnWhichNoLargeWritePassesFailARefusedSender` |
| A notice goes to the neighbour that brings the newest proofs, also if that connection carries nothing back and cannot be replaced | It takes the other connections in turn | `Calls.ThatCannotReplaceAHalfDeadConnectionDoNotHideALoss` |

My first rule for the first missed messages whose confirmation came ahead of their acknowledgement, and lost a peer after two
hiccups. My fix for the dropped answers accepted callers while a connection was being read, which could close that very
connection. One of 100,000 fresh schedules crashed on it.

The first count included two faults that were only slow: a delay of every packet, and a limit of 1,500 bytes on each connection.
Both were taken out. The rule `no_stall` also came to count the end of an earlier fault as movement, so
a hiccup that is followed by another fault stays a known issue.
