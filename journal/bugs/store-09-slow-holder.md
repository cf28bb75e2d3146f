# A slow holder sent a whole block while its owner was idle

**Found.** By a model-made test of the store and collectives.

**Cause.** Its transfers filled the receiver's window.

**Fix.** An owner that may repeat chunks keeps one on its way beyond that window.

**Test.** `Swarm.HasAnIdleOwnerSendBesideASlowHolder`. The script's get took 1.1 s in place of 27.

**Cost.** An idle owner sends somewhat more.
