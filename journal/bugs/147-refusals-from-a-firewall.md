# Half a second of resets passed for a crash

**Found by** a model-made test with a firewall that rejects with TCP resets.

**How it showed.** Within 0.1 s, idle and healthy ranks lost each other: "its process is gone".

**Cause.** A broken connection and four refused dials proved a crash, and the four fitted into 22 ms.

**Fix.** Refusals must outlast a hiccup, with no newer proof from any rank. Two signs are certain and still count at once:
another process that answers at the address, and, on the same host, a port that can be bound. A neighbour on the crashed
rank's host could pass that on, but others may only vouch for a peer, so it does not.

The wait first grew with `peer_timeout`. A model-made test with a debugger's hour then never heard that its rank had been
killed, so the wait is 5.6 s at most.

With a longer timeout, resets that lasted longer than that still passed for a crash. But a firewall's reset answers a packet
that it has not passed, while a dead process's kernel has acknowledged all that it was sent. So the 5.6 s now hold only if
a connection broke with nothing unacknowledged, or the peer was silent before. Telling a FIN from a reset was the first idea,
but a process that is stopped, dumps core or frees much memory dies with unread heartbeats, and so resets too. A crash
that meets a packet in flight on every connection now waits out the long timeout. The tests are
`LongTimeouts.OutlastAFirewall...`, which failed as a known issue before, and `LongTimeouts.HideNoCrash...`.

A model-made test of that rejected packets one way only, and the reset answered a bare acknowledgement. So a reset within
0.1 s of incoming data counts as provoked too, and an orderly end never does (`OneWayResets.*`, on real processes).

A closing rank made the same mistake: one refusal ended its attempts to deliver a confirmation, and one ended the sender's
wait for it. Both now keep trying (`Firewalls.ThatAnswerWithResetsAsAReceiverClosesLoseNoConfirmation`, which failed before).

**Tests.** `Firewalls.ThatAnswerWithResetsForAHiccupLoseNobody` fails when every refusal counts as certain. The unit
test of four refusals now covers both kinds. `Incarnations.ACrashIsNoticedAtOnce...` became `...ACrashIsToldFromSilence...`,
which allows 6.1 s and requires the cause.

**Cost.** A crash on another host is reported after 5.6 to 5.9 s, and no longer in milliseconds.
