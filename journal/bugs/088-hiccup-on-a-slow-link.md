# A hiccup on a very slow link lost the peer

**Found by** the simulator.

**How it showed.** A cut of 4.6 s on a link of 2,500 B/s was repaired, and messages were delivered. The peer was lost
all the same, at 7.5 s or at the next flipped bit.

**Cause.** Only acknowledgements end a stall, and they waited behind the peer's own record, which took 7 s to cross.

**Fix.** A frame that has been coming in steadily for 1.5 s ends the trouble. The peer replaces a connection on which it
has heard nothing for 1.2 s, so this one works both ways. My first version only put the verdict off until the frame's
end, where the flipped bit then counted as the third fault.

Two cuts close together, and a hiccup of a rank that runs in short turns, still lose the peer. Both need more than the
7.7 s in which the simulator demands a verdict.

**Test.** `Hiccups.OnAVerySlowLinkLoseNobody`, which failed as a known issue before.

**Cost.** None was seen in 40,000 schedules.
