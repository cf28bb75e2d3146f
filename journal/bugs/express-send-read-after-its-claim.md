# A posting thread read its send after handing it over

**Found.** By ThreadSanitizer, once in about 160 random jobs of a model-made test with cancels,
revocations and closes, and delays at locks and system calls. It was never in a release.

**Cause.** Since peers are made on first use, `send_express` looked up its peer after the claim of
the express lane. From the claim on, the engine may fail the send, and a new post may take its slot.
A poster that lost its core just there would have crashed, or written its record to another rank.

**Fix.** It reads the rank before the claim.

**Test.** None in the suite. The window is a few instructions with no call in which a test could
hold the thread.
