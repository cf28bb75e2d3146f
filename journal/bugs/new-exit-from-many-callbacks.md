# `exit` from several callbacks at once crashed

**Found.** By a model-made test of the clients: `if (!done.ok()) exit(3)` on four workers ended by SIGSEGV in 37 of 60 runs.

**Cause.** A loss fails many operations in one batch. Several workers then enter `exit`, which glibc before 2.41 does not allow.

**Fix.** Before its first callback of a failure, a thread registers an exit handler. In it, the first caller of `exit` waits 0.1 to 1 s
for the other such callbacks to return or arrive, and the later callers sleep.

**Test.** `ExitDeathTest.FromTheCallbacksOfManyFailuresAtOnce` fails without the fix.

**Wrong guesses.** `exit` first destroys its caller's thread-locals, and a destructor could hold the later callers. But
registering one takes the loader's lock, so a worker would hang under a library that joins or closes in `dlopen` or `dlclose`.

At first only callbacks were held, and another such test saw a `main` that returned 0 overtake the waiting `exit(3)` in 97 of
100 runs. Now every later caller is held.

**Limits.** Handlers that the program registers after a thread's first failure can still run side by side. Two callbacks of
successes that call `exit` together are the program's own race.

**Cost.** Two atomic operations for each failure, and an entry in the list of exit handlers for each thread that reports one.
