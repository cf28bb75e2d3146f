# `starpu_mpi_barrier` did not meet `MPI_Barrier`

**Found.** By a model-made test of [the runtimes](../finds/runtimes.md).

**Cause.** StarPU's barrier is one `MPI_Barrier`, and ours was none.

**Fix.** Barriers of both kinds are numbered on their communicator. A member that waits tells the next one the number. If that
one's program is in that `MPI_Barrier`, a thread joins the rounds for it, and the others then call `MPI_Barrier`.

**Test.** `runtimes/mixed_barriers`, `StarPuMpi.mixed_barriers`.

**Wrong guesses.** Always calling `MPI_Barrier` would not tell who takes part in the rounds, which chains of callbacks need. It was
not built.

**Cost.** A mixed barrier takes up to half a second. A rank in a long barrier sends two messages a second.
