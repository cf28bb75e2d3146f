# An idle peer cost over a kilobyte

**Found by** `HeavyIdleMemory.OnAThousandRanks`, at 1,062 bytes a peer. `IdleMemory.IsUnderAKilobyteAPeer` gave 914 to 930.

**Cause.** Each `Peer` held what only a connection needs (three list hooks and the tail probe) and what only a stall needs.
Health's roster grew by doubling.

**Fix.** Those moved into the `Link`, and into a block that exists only during trouble. The roster is reserved. The
assertion on the size of `Peer` is now close enough to catch growth when it is compiled. `IdleMemory` gives 757.

**Cost.** One allocation when a stall begins.
