# A multicast relayed a chunk that it had failed to get

**Found by** a model-made test of the collectives.

**How it showed.** One receiver had a read-only page, and a scheduler that reorders jobs. Another receiver
succeeded with 65,744 or 131,200 wrong bytes.

**Cause.** A chunk's callback took all earlier chunks of its stripe as held. They had completed, but not
necessarily with success.

**Fix.** A chunk is relayed only by its own callback, and travels on a tag of its own. With one tag for a
stripe, a send that was refused would also have let the next chunk into its receive.

**Test.** `StepsOutOfOrder.RelayNoChunkThatFailedToArrive` failed without the fix (it is now `ARelayWithABadPage.*`). Its first version passed on
the old code: running every job newest first put the order to feed behind the failure.

**Cost.** None that I know of. The tags on the wire changed.
