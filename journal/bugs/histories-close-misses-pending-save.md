# `close` succeeded although a pending save was lost

**Found.** By a model-made test of checkpoints.

**Cause.** `close` reported pending work with no callback only if it was a collective whose alarm
was set. A save or a commit has no alarm.

**Fix.** Work with no alarm counts as failed if it is still pending at `close`. So does that of a
dropped `Pending`.

**Test.** tests/faults/histories/close_misses_pending_save.sh.

**Cost.** `close` also fails if such a save was complete, but its rank had not learnt that yet. A
drain first gives the true result.
