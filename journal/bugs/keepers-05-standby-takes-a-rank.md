# A second listed keeper took a rank whose link to the first was dead

**Found** by a model-made test of the keeper's new rules.

**Cause.** Every listed address was dialled before any relay.

**Fix.** A rank calls only its own keeper, directly or through relays, until a call has failed.

**Test.** The scripts `standby_takes_a_rank` and `standby_unseats_the_keeper`.

**Cost.** A keeper at another address is found one call later.
