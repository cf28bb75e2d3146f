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

## Measured

With two cuts of 4.95 s, 8 of 8 runs lose a peer at a gap of 0.6 s, 1 of 8 at 0.8 s, and none from 1 s on.

I let every kind of fault meet a rank in short turns, in 30,000 schedules. None failed with a turn every 0.1 s. From 0.2 s
on, 43 lost a healthy peer and 90 were late. Most of those losses followed a cut of over 4 s. The rest showed the bugs below,
so schedules now mix short turns with faults of an instant, and keep only lasting ones apart.

A rank that pulls a tile from itself is such a peer too. With a turn every 0.58 s, its call to itself takes 4 s, so
resets that are seconds apart fail the tile. One of 800,000 schedules showed that as an error without a cause, and
`FalseLoss.NoTileToSelfFails...` keeps it as an expected failure. Sparing a rank's own tiles would hang those that a
firewall or a lack of descriptors stops for good.

## Three more false losses

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut of 2 s lost a peer whose records had been coming in for 6 s | Acknowledgements waited behind them, and that wait counted as the start of the trouble | The timer does not run while a connection without faults is heard | `Hiccups.AreNotTimedFromAWait...` |
| A hiccup, one delivered record and then noise lost the peer | A first acknowledgement never ended a trouble, since it might be of older frames | After a `sync` it cannot be | `Relays.ThatSwallowForAHiccupAreNoPartOfLaterNoise` |
| A sender gave up a slow receiver over one dead stream | The receiver counted the silence in ticks, which were long, and its call in seconds. So it kept the stream, and the sender took each retry for a fault | Both are counted in ticks | `Relays.ThatSwallowOneStreamOfASlowReceiverLoseNobody` |

My first fix for the first stopped the timer, but a cut without resets brought the date of the wait back. The second forgot that date,
and a path that drops large packets then failed late in 10 of 40 runs. Now only an overtaking brings it back.
On real processes at 200 kbit/s, 20 of 20 runs lost the peer before, and 2 of 40 still do, probably where lost packets left gaps in the flow.
That is `FalseLoss.NotFromAShortCutOfASlowLinkThatIsFullOfRecords`, an expected failure.
