# With a hosts file, every `replay` rank took the whole host

**Found.** By a model-made test of the operator's tools: 32 ranks on a host of 32 cores each started a
worker for every core, and the bound counted them all.

**Cause.** The share of the host came from Open MPI's and Slurm's variables only.

**Fix.** If the job has a hosts file or list, the ranks on this rank's host are counted in it. That is
also right where Slurm gives hosts different numbers of ranks. MPICH's variable is read too, which no
test covers.

**Test.** `Commands.RanksOfAHostsFileShareTheirHost` failed without the fix.

**Cost.** None.
