# In a container, each rank ran as a job of one

**Found.** By a model-made test of open leads. The job exited with 0.

**Cause.** The only guard looked for a launcher among the ancestors in `/proc`.

**Fix.** `landfall run` and the Slurm recipe leave a file open in each rank, which a process without
a size looks for. And a launch with `--stage` fails if no rank has joined.

**Test.** `JobEnd.RanksThatEachRunAloneBehindAWrapperFailTheJob`.

**Cost.** One descriptor in each rank. `--stage` fails a command that never joins. Two cases remain,
since nothing tells them from what a user may mean: a container that passes on no file either,
without `--stage` or under bare `srun` or `mpirun`, and two programs to which the user has given
[one name](../names.md).
