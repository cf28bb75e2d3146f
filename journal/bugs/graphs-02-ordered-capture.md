# A capture ended beside an ordered callback

**Found** by a model-made test of the adapters' last fixes.

**Cause.** The job that destroys closures after their tasks went straight to the team.

**Fix.** It goes through the ordered queue that the callback came from.

**Test.** `graphs/ordered_capture_ends_beside_a_callback`.

**Cost.** Such a closure waits for the ordered callbacks that are queued.
