# An urgent message slipped into a cancelled receive

**Found** by a model-made test of the message core. One receive was posted before `make_urgent`, and 50,000 after it. The first was
cancelled, which cancels them all. A few of the later ones then succeeded, with messages that were meant for new receives. Some jobs aborted.

**Cause.** A cancel shut the urgent lane only if the receive that it named was urgent. Once that ordinary receive had gone, a tick opened the
channel, and a reader claimed a receive that was waiting for its turn to fail.

**Fix.** The cancel of any receive shuts the lane first, unless its channel is certain to be ordinary. The lane stays shut until the engine
has settled, whatever opens meanwhile. So a channel that is declared late still becomes urgent, and programs that do that keep their gain.

**Test.** `Urgent.ACancelOfAnEarlierOrdinaryReceiveLetsNothingIntoTheLaterOnes` failed before.
