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

**Other reports of a failure** had no such guard. A model-made test of histories saw `exit` from the peer-event handler crash in
8 of 180 runs when eight peers stopped together. Its script then crashed 3 times in 120 runs before the fix, and never in 120 after it.
The guard now also covers that handler, a handler's `ended`, a refused post, and a collective whose failure comes with no failed step.
A static node's destructor does not wait for the handlers that are held, which would take 5 s.
`ExitDeathTest.FromTheHandlersOfManyPeerEventsAtOnce` and `ExitDeathTest.FromTheCallbacksOfManyRefusalsOrEndingsAtOnce` fail without it.

**Limits.** Handlers that the program registers after a thread's first failure can still run side by side. Two callbacks of
successes that call `exit` together are the program's own race.

**Cost.** Two atomic operations for each failure, and an entry in the list of exit handlers for each thread that reports one.
