# A fault amid a drain dropped the copies with the hosts that stay

**Found** by reading, in a model-made test of the checkpoints, and then shown by its test.

**Cause.** Before two partners leave, their parts are copied to hosts that stay. If a fault came before the change, `restore` took those copies
for a surplus. When the two then went before the next save, the checkpoint was lost.

**Fix.** A member that knows of leavers drops nothing in a restore.

**Test.** `Drain.KeepsItsCopiesThroughAFaultBeforeTheChange`.

**Cost.** The spare copies stay until the next save.
