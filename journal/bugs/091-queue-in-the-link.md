# A queue in the link lost peers while dials waited for sockets

**Found by** a model-made reading of the code, and shown in the simulator.

**Cause.** A dial that had not connected in 0.4 s gave its socket to the next, as a fault. And a last probe that had waited for
its socket got 0.5 s, although it takes two round trips.

**Fix.** Both now allow for the round trip that the heartbeats show.

**Test.** `DeepQueues.LoseNobodyWhileDialsWaitForSockets`, which failed as a known issue before.

**Cost.** Behind such a queue, and with too few sockets for probes, a cut is reported up to two round trips later.

**Still open.** A queue of over 2 s. A record takes four round trips to a first contact, and a proof is one old when it comes. A
verdict within 10 s cannot wait for that, so such a site needs a longer timeout. Beyond 3 s no [lease](136-no-lease-on-a-slow-path.md) holds.
