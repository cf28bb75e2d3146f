# A peer's tiles starved behind a debt for tiles that never moved

**Found by** a model-made test of the core.

**How it showed.** On a full link, a rank with 20,000 unmatched sends of 1 MiB got 2 or 3 of its matched tiles
in 20 s, and every other rank 785. A replacement whose predecessor had 2,000 tiles matched got none.

**Cause.** Fair queueing charged a peer for a tile when it was announced or matched, and never gave that back.
The guard against starvation skipped tiles of one priority and size, on the belief that rounds cannot starve.

**Fix.** A sender charges at a tile's first grant. A receiver refunds what a failed tile had not moved. A tile
that was already queued behind the failed ones keeps its far round, so the guard now covers any tile that is
more than one message ahead. I first meant to forget a peer's debt whenever it had nothing queued, but then a
peer that sends one tile at a time would always be in the current round, and could starve the rest.

The first version shifted by 64 bits for a senseless size in a grant, which the sanitized test of such frames caught.

**Tests.** The three `Rounds` tests, on the modelled switch. All fail without the fix.

**Cost.** None that I measured.
