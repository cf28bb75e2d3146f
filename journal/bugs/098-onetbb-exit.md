# `exit` crashed in a oneTBB callback, and waited for a peer's traffic

**Found.** By two model-made tests of the adapters.

**Cause.** The crash is oneTBB 2021.8's own: `arena.enqueue([] { std::exit(0); })` ends by SIGSEGV
without Landfall. Its last static destructor takes the calling worker for an application thread. The
wait was the adapter's: a static queue's destructor ran callbacks until there were none, under a node
that kept bringing more.

**Fix.** A handler that is registered before the program's statics runs the rest of the handlers on a
new thread, if `exit` was called inside a task by a thread that has run callbacks. Under an open
node, the destructor waits only for the callbacks that it finds, as a `ThreadPool`'s does.

**Test.** On the old adapter, `adapter.onetbb.exit_from_callback` crashed and
`adapter.onetbb.exit_from_main` hung.

A later model-made test called `exit` after a suspend, on a worker that had started no callback, and it crashed
in 25 runs of 30. That is still open. An observer that watched every thread of the arena made all 30 pass, but was taken
out: oneTBB's record of it could outlive `main`, and the leak checker then failed correct programs. Asking in the handler
itself whether it runs inside a task is left to try. It would have to tell `exit` from `dlclose`.
`OneTbb.AllowsExitOnAWorkerThatHasStartedNoCallback` is expected to fail.

**Wrong guesses.** These were not built. Ending with `_exit` would skip other libraries' destructors.
A second `exit` from another thread blocks in newer versions of glibc.

**Cost.** In that case, shared libraries' statics are destroyed on another thread.
