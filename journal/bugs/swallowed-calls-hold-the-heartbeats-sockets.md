# A hiccup of proxies lost a healthy peer of a rank with few sockets

**Found** by a model-made test of the protocol, `simulate --bundles --seed 931361`. Proxies on two paths of one rank accepted calls and passed nothing. One
path healed after 4.3 s, and the pair was lost all the same at 7.6 s. It was not shown on real processes.

**Cause.** With 24 sockets, six are for heartbeats. Two links and four swallowed calls held them all, so no rival could be dialled. Such a call was given up after
5 s, which is too late if it began near the hiccup's end. Each rank so went on suspecting the other, and a suspect gets no new call for data either.

**Fix.** With no socket to spare, a call for heartbeats is given up after 2 s. On busy hosts that grows to the old 5 s.

**Cost.** None while a socket is free. Otherwise a peer that takes over 2 s to answer is called more often.

**Test.** `Sockets.AFewOutlastAHiccupOfProxiesOnTwoPaths`. Without the fix, a hiccup of 4.8 s loses the peer with 24 or 32 sockets, and not with 48.
