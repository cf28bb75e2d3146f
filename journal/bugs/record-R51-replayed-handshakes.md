# Refuted: a recorded connection could be played again

**Found** by a model-made review of the project's record.

**Cause.** None: each side signs the other's fresh nonce. The review had missed the scenario
`replayed_connections_get_no_answer`, which CI does not run. Listeners on all addresses show a stranger only a
challenge. Metrics are off by default, and use loopback unless an address is named.

**Fix.** None.

**Test.** `Handshake.ThatWasRecordedFoolsNeitherSideOfALaterOne` is new, and runs in CI.

**Cost.** None.
