# A barrier waited for a message that followed it

**Found.** By a model-made test of the adapters: [find 7](../finds/adapters.md).

**Cause.** It waited until no transfer was pending.

**Fix.** It leaves transfers that only a peer's next step can move. The members repeat an allreduce until
nothing is pending, or nothing has changed between two rounds.

**Test.** `StarPuMpi.barrier_before_send`. `StarPuMpi.barrier_ends_a_chain` guards what worked before.

**Wrong guesses.** Waiting only until the handles are ready would let `starpu_mpi_wait_for_all` return before
messages that are on their way.

**Cost.** An allreduce in place of a barrier, and at least two while transfers are pending.
