# A dial that connects and then hears nothing

**Found by** a model-made fault test, with a firewall that passes SYN and SYN-ACK and nothing after.

**How it showed.** The record or tile that needed the connection stayed pending for ever.

**Cause.** A dial that had connected passed for one to a slow peer, unless a proxy was known to be in the path.

**Fix.** It is a fault when TCP has not acknowledged even the knock of the dial's rival. A slow peer's kernel does
acknowledge it, so this adds nothing to the false losses of crowded cores, as a plain timeout would.

**Test.** `StalledDial.ThatPassesOnlyTheSynFailsBothEndsInTime`, for a record and for a tile, on real processes.

**Cost.** One `getsockopt` for each rival that is replaced.
