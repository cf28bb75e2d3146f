# A spare did not take a rank that was lost between stages

**Found.** By a model-made test of the operator's work. The next stage timed out, even after `retire --dead`.

**Cause.** In a stage that had not begun, a spare claimed only ranks that a spare had taken before.

**Fix.** It also claims one that the last stage has retired, once `peer_timeout` has passed and no process of
that rank has appeared. A script that dies after its program has closed cannot be told from a slow one, so
that still takes `landfall retire`.

**Test.** sites/spare_misses_loss_between_stages.sh.

**Cost.** None.
