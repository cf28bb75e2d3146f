# Two scripts of one interpreter, or two programs with an exchange, become one job

**Found by** a model-made test of the manual's caveats.

**How it showed.** Ranks that ran different work joined, swapped messages and gave 0.

**Cause.** A program was known by its executable alone, and a job that met by an exchange was not checked at all.

**Fix.** Under a known interpreter, the first argument that is no option counts too, without its folder. An exchange is checked like any other way to meet. StarPU-MPI
names its own program, since MPI lets several executables be one job.

**What was rejected.** A hash of the script would refuse a restart after any edit of a comment, and the file may be out of reach after a `chdir`. To take every executable
that loads Landfall by `dlopen` for an interpreter would refuse a host of plug-ins whose ranks each name their own input.

**What no fix can reach.** `./tool mesh` on one rank and `./tool solve` on another differ from `./solver part-0` and `./solver part-1` only in what the program does later.
The second pair must be one job, so `join` cannot refuse the first. The same goes for an interpreter that is not on the list. Only `LANDFALL_PROGRAM` can tell those apart.

**Tests.** `launcher/scripts_of_one_interpreter_mix`, `OneProgramByAnExchange`, and for what is left `launcher/one_executable_does_two_jobs`, which is expected to fail.

**Cost.** A job of several scripts, or of several executables with an exchange, must now say so.
