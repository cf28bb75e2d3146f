# A hiccup on a very slow link lost the peer

**Found by** the simulator.

**How it showed.** A cut of 4.6 s on a link of 2,500 B/s was repaired, and messages were delivered. The peer was lost
all the same, at 7.5 s or at the next flipped bit.

**Cause.** Only acknowledgements end a stall, and they waited behind the peer's own record, which took 7 s to cross.

**Fix.** One frame that has been coming in for 1.5 s starts the timer afresh, once between two acknowledgements.

My first version only put the verdict off until the frame's end, where the flipped bit then counted as the third fault. The
second let any steady flow end the trouble, every time, since the peer replaces a connection on which it hears nothing. A
model-made test of the fix showed that a peer with a longer timeout does so too late, and its records then hid a path that
dropped large packets for ever. That case now fails after 9.6 s on real processes, as it did before the fix. In the
simulator it takes 10.4 s, so its guard is among the known issues: `LateError.NotWhenRecordsComeInWhileLargePacketsAreSwallowed`.

Two cuts close together, and a hiccup of a rank that runs in short turns, still lose the peer. Both need more than the
7.7 s in which the simulator demands a verdict.

**Test.** `Hiccups.OnAVerySlowLinkLoseNobody`, which failed as a known issue before.

**Cost.** None was seen in 40,000 schedules.

## Why the rest has no fix within 8 s

A path is probed every 2 s, so a cut may have begun 2 s before its first unanswered probe. Two cuts that last 6.5 s together
thus end 8.5 s after the last proof, and a lasting cut that began with that proof must be reported by then. Catching the gap
between them would take a call every 0.2 s from each rank, which is the storm that a limit on SYNs punishes.

After a hiccup of 5 s, a rank with a core every 0.8 s needs three turns for a new connection, and the dial may have to wait
for TCP's retry. Holding the verdict while its handshake advances was thought through and not built: the detector's proof
runs out at about the same time. So random schedules still keep short turns apart from hiccups.
