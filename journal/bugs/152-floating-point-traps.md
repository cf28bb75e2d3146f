# A program that trapped underflow got SIGFPE from the library

**Found.** By a model-made test of threads.

**Cause.** Progress threads inherited the program's traps, and an average decayed into a denormal.

**Fix.** They start with the default environment. A worker that takes a turn holds its own
environment meanwhile.

**Test.** Both tests of `TrapsDuringATurn` failed on the released library.

**Cost.** Saving and restoring the environment, in each turn that a worker takes.
