# A barrier on an inter-communicator did not wait

**Found.** By a model-made test of the clients: [find 8](../finds/clients.md).

**Cause.** It met only the local group.

**Fix.** It goes to MPI.

**Test.** `StarPuMpi.inter_barrier`.

**Cost.** None.
