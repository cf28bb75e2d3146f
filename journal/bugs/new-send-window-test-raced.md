# The test of the send window raced with its own set-up

**Found by** a trial run of the checks on a loaded host.

**How it showed.** `SendWindow.LimitsWhatIsWrittenAheadOfTheReceiver` counted up to 1,310 messages written, against
its limit of 1,024. It failed 45 of 120 runs at 78584e8, and 33 of 120 later.

**Cause.** The window is 32,768 frames over the receiver's connections, and travels in acknowledgements. The test
wants the window for 32 connections. But its sender could make its last exchange while the receiver had only 25 to
31, and the receiver was stopped before it had cause to acknowledge again. The library did what it should.

**Fix.** The sender waits until all have called before that exchange. The limit and the load are the same. It then
passed 240 of 240 runs on the same host.

**Cost.** None.
