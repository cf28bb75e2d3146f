# An idle peer passed a kilobyte again

**Found by** `IdleMemory.IsUnderAKilobyteAPeer` in CI, at 1,001 bytes a peer. Four more runs gave 995 to 1,004.

**Cause.** Health began to keep when it last heard each rank, and the engine which sources need no wake-up. That was 12 bytes more.

**Fix.** A counter moved into a hole of `Outflow`, and the watchlist's flag out of its padded entry. Six runs give 971 to 980.
The margin is small, and only making a peer's state on first use will widen it.
