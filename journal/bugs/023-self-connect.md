# A dial connected to itself

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** With a listed port in the ephemeral range, a dial to a rank that had not started was given
that port as its own, and kept the rank from listening.

**Cause.** TCP allows a simultaneous open with itself.

**Fix.** A dial during `join` whose two ends are equal is reset, and counts as refused.

**Test.** `Ports.InTheEphemeralRangeAreNotTakenByTheJobsOwnDials`. It was seen to fail on the released code.

**Cost.** None.

That test later failed once under load: the rank came to listen in the moment before such a dial was reset. Any other dial that held the port
did the same for longer. Dials now have `SO_REUSEADDR`, so none keeps a rank from listening (`Ports.OfADialThatIsStillOpenCanBeListenedOn`).
