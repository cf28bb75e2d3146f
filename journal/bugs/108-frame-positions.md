# A relay that loses or repeats one read

**Found by** a model-made test of the data path, with a plain TCP relay between two processes.

**How it showed.** The relay dropped one `recv` and went on. Receives on one tag succeeded with records 0, 1, 2, 4, 5,
and the sends from 3 on never completed. With the read repeated, record 3 was delivered twice.

**Cause.** Frames were numbered only by counting them. A quiet connection's reads are whole frames, so the stream stayed
well formed, and `sync` later took the short count to mean that the last frame was missing.

**Fix.** The header's checksum covers the frame's position on its connection and direction: on control, bulk and
health connections alike. The count starts from the writer's nonce, so a frame from another connection does not fit
either. `FrameWriter` no longer seals. The `Connection` does, when it takes the frames, so a frame that is sent again
gets a new position, and a posting thread seals only after it has claimed the express lane.

A field for the number was not added: all 48 bytes of the header are in use, and the checksum does the same for nothing.

**Tests.** `Relays.ThatLoseOrRepeatOneWriteCostOnlyTime` loses or repeats each of 29 writes in each direction. With
the position left out of the checksum it fails with `no_hang`. `Frames.InAnyOtherPositionAreCorrupt` covers the parser.

**Cost.** Wire version 5. A header is copied once more when it is sealed; that was not timed.
