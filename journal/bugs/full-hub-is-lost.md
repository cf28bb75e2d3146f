# A healthy hub was lost, and its links were called dead

**Found** by a model-made test of the limits.

**How it showed.** With no fault, a rank lost a hub whose link was full: "handshakes get through, but data does not". Dozens of ranks
moved their traffic to a relay, or asked for calls back.

**Cause.** The hub's own queue refused chunks, and TCP tried again after 0.22 s. A receiver in trouble gives a new stream 0.5 s, and the hub's
window had held its grant for up to 0.3 s, so attempt after attempt failed. Each fault also began a race of routes, which a relay could win by
luck. [The trace and the options](../a-hub-whose-link-is-full.md) have a page of their own.

**Fix.** A stream's first grant waits for at most 0.1 s. A direct route that carries a stream keeps getting trials for 2.5 s. Both lower
the odds, and neither is a proof: on a still fuller link, links are called dead, and a loss remains possible.

**Tests.** `BulkWaiting.ForABusySendersWindowDoesNotUseUpAnAttempt`, `Routes.ALinkThatCarriesAStreamIsNotCalledDeadForAFewLostCalls` and
`network/full_hub_is_lost`.

**Cost.** One chunk of each new stream may pass a sender's order sooner. A link that carries a stream but no new calls is left up to 2 s later.
