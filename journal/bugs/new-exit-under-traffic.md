# `exit` did not end while a peer kept sending

**Found by** a model-made test of the clients.

**How it showed.** A program with a static `ThreadPool` and a node on the stack called `exit(3)` from `main`. That
took 19 s, as long as a peer sent to its subscription. The peers saw a healthy rank meanwhile.

**Cause.** The pool's destructor waited for an empty queue, which the open node kept filling.

**Fix.** Inside `exit`, and with a node open, the destructor finishes the jobs that it found. Later ones run only
meanwhile, since an earlier job may wait for them. Any that still runs then gets a second.

| Other option | Why not |
|---|---|
| Ignore pushes from outside the pool | An `OrderedQueue` pushes itself again from a worker, for as long as it is fed |
| Cut short whenever something else still holds the pool | A callback that has captured a closed `Channel` holds it too, and must run |
| Stop every node as `exit` begins | Handlers that run later may post and wait: see [102](102-post-at-exit.md) |

**Test.** `ExitDeathTest.FromMainEndsAlthoughMessagesKeepComing` hangs without the fix.

**Cost.** Each `join` registers an `atexit` handler. Tasks that are submitted during such an exit may not run.
