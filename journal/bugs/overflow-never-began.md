# Short records sometimes never overflowed a capped flow

**Found by** a model-made probe, whose first 96 MiB of 4 KiB got 0.26 to 0.87 of what eight sockets get, from run to run.

**How it showed.** In a slow run the sender had known for hundreds of milliseconds that its flow was full, and had made no bundle. Every answer found 50 of the window's 64 places taken. The earlier guess, that the receiver declined bundles, was wrong.

**Cause.** A bundle began only if 64 KiB fitted into the window's free places. A full flow frees them a few at a time, and each few were filled with records at once. Fourteen records of 4 KiB are too few.

**Fix.** For an overflow, only what waits is counted. The first bundles are small, but their frames take no room on the flow, so the window soon opens. The next two runs gave 0.85 and 0.86, the second on a quiet host.

**Tests.** None. The simulator's acknowledgements come in larger steps, so it made a bundle either way for all but two of 30 settings. The real fault showed in one run of three.
