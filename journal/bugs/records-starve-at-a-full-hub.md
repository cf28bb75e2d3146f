# Records waited for half a minute at a hub whose link was full

**Found** by a model-made test of the limits.

**How it showed.** 63 ranks kept records in flight with one hub. The mean wait was 0.25 s, and the longest 16 to 28 s.

**Cause.** Every connection took the full link for a cap on its flow, and overflowed for good. The pulled records got almost none of a link
that the later ones kept full. [The trace and the options](../a-hub-whose-link-is-full.md) have a page of their own.

**Fix.** An overflow begins only on a connection that carries an eighth of both ends' control traffic.

**Tests.** `Bursts.OfManySendersDoNotOverflow`, `Bursts.ToManyReceiversDoNotOverflow` and `network/full_hub_is_lost`. TCP's timeouts still
make a record wait 10 to 14 times the mean: `network/record_waits_for_tcp_at_a_full_hub`.

**Cost.** A bit in the wire format, and a few additions for each read and write. An overflow begins 3 MiB later, and never among over eight
equally busy peers.
