# Two StarPU-MPI receives of one tag ended in the wrong order

**Found.** By a model-made test of the adapters: [find 4](../finds/adapters.md).

**Cause.** Small early messages were copied at once, and others on a second thread. A kept message could also
pass a parked one.

**Fix.** One thread delivers all, and a message waits for the earlier ones of its tag.

**Test.** `StarPuMpi.callback_order`.

**Cost.** Each transfer wakes one more thread.
