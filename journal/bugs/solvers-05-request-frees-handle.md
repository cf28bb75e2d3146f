# A request released its handle before the wait

**Found.** By a model-made test of solvers: [find 5](../finds/solvers.md).

**Cause.** Every transfer released its handle as it ended. StarPU-MPI does that only for detached ones.

**Fix.** The wait, or the test that succeeds, releases it.

**Test.** `StarPuMpi.request_holds_its_handle` and `solvers/request_frees_handle_before_wait`.
One step of `StarPuMpi.own_mpi` acquired a handle before the wait for its receive, and hung on Debian's StarPU-MPI too.
It now uses a detached receive, and passes on both.

**Cost.** Tasks behind such a transfer start after the wait, as on StarPU-MPI.
