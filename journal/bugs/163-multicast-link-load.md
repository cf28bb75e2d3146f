# A multicast receiver relayed up to three tiles, and a bad tile crashed

**Found by** a model-made test of the collectives.

**How it showed.** One rank sent 3.00 tiles of 128 KiB and 2.00 of 384 KiB, against a stated 1.5. A read-only
or truncated tile gave a signal, where a plain receive gives `invalid_argument`.

**Cause.** Chunks were dealt to two stripes in turn, so with an odd number the first stripe was over half the
tile. The first chunk was exactly the largest record, and the last was a remainder of any size, so both
travelled as records, whose buffers were not checked.

**Fix.** Each stripe is one half of the tile. Its chunks are longer than a record, and the last takes the
remainder too. A tile of up to 256 KiB still travels as two records.

**Tests.** `Chunking.GivesNoStripeOverHalfOfTheTile` and `Multicast.IntoAReadOnlyBufferFails` fail without the
fix.

**Cost.** A tile of up to 128 KiB takes two messages, where it took one.
