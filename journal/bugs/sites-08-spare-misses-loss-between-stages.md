# A spare did not take a rank that was lost between stages

**Found.** By a model-made test of the operator's work. The next stage timed out, even after `retire --dead`.

**Cause.** In a stage that had not begun, a spare claimed only ranks that a spare had taken before.

**Fix.** It also claims one that `landfall retire --dead` has marked in the job folder. A dead script cannot be told from
a slow one without that word. A first version went by a wait instead: see gates-03.

**Test.** sites/spare_misses_loss_between_stages.sh.

**Cost.** None.
