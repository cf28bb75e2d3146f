# A cut of 4.6 s gave `no_keeper`

**Found** by a model-made test of all kinds of request in one job ([find 2](../finds/everything.md)).

**Cause.** The request failed with a call that had sent its last SYN before the cut healed.

**Fix.** It fails only after a call that began after `peer_timeout`, or 2 s after that time.

**Test.** `keeper/short_cut_gives_no_keeper`.

**Cost.** With a silent keeper, `no_keeper` always takes 8 s.
