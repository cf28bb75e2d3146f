# An error came late if only handshakes passed, and then stopped

**Found** by schedules of flows.

**Cause.** The handshakes proved that the peer ran, and its notice could not get through.

**Fix.** `PeerRepairs` counts the peer's calls for a repair. A silence after three of them decides.

**Test.** `LateError.NotWhenOnlyHandshakesPassAndThenStop`.

**Cost.** One look at an empty map for each peer that a tick reviews.
