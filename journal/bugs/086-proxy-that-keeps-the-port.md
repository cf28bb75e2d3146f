# A proxy that kept the caller's port hid a cut

**Found by** a model-made reading of the documents, which excused it, and then shown on real processes.

**How it showed.** A receive was still pending 40 s after the link behind the proxy had been cut.

**Cause.** A path counted as direct when the far end saw the prober's own port. Bare TCP handshakes were proofs from then
on, and the proxy completed them.

**Fix.** A probe already asks for segments of 1,200 bytes. A proxy's own connection does not, so the far end now also says
whether it got larger ones. Comparing addresses was the other option. It would miss a transparent proxy, and take every NAT for one.

A proxy that copies both the port and the segment size would still pass. None is known to me.

**Test.** `ProxyThatKeepsTheCallersPort.HidesNoCutBetweenQuietRanks`, which failed as a known issue before.

**Cost.** One `getsockopt` for each probe that knocks.
