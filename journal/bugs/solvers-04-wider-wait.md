# A wait on a communicator with ranks outside the job left sends pending

**Found.** By a model-made test of solvers: [find 4](../finds/solvers.md).

**Cause.** Such a barrier, and one on an inter-communicator, had a path of its own without the rounds in which members settle.

**Fix.** That path is deleted. The job's ranks in any communicator settle together, and then call `MPI_Barrier` if it has others.

**Test.** `solvers/wider_wait_leaves_sends`.

**Cost.** An allreduce before each such barrier.
