# The gets of a killed owner never failed

**Found.** By a model-made test of the store and collectives.

**Cause.** Each new get of that owner started the sweep again from the oldest get.

**Fix.** A sweep goes on to its end, and then starts again.

**Test.** `DeepStore.GetsOfALostOwnerFailThoughMoreKeepComing`.

**Cost.** None for a healthy message.
