# A StarPU-MPI status had a count of 0

**Found.** By a model-made test of the clients: [find 10](../finds/clients.md).

**Cause.** It was never set.

**Fix.** It gets the size of the message.

**Test.** `StarPuMpi.status_has_a_count`.

**Cost.** None.
