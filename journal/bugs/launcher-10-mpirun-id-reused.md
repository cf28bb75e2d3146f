# A second `mpirun` got the first one's job id

**Found.** By a model-made test of the operator's tools.

**Cause.** Open MPI 4's namespace repeats with the process id of `mpirun`.

**Fix.** The id also has a hash of the random key that Open MPI gives each launch.

**Test.** tests/faults/launcher/mpirun_id_reused.sh.

**Cost.** None.
