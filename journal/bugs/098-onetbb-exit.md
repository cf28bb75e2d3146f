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
in 25 runs of 30. An observer that watched every thread of the arena made all 30 pass, but was taken
out: oneTBB's record of it could outlive `main`, and the leak checker then failed correct programs. Now an exit handler
asks whether it runs inside a task. `dlclose` must not run it, so it is registered in the name of no library, and an
ordinary handler withdraws it. All 30 pass, and a plug-in can be unloaded twice inside a task. The check in a
thread-local stays for a queue that a shared library makes before `main`, whose handler comes too late.

A model-made test of that fix found an older abort, "pure virtual method called", in 4 runs of 6. `exit` does not stop a
local queue, and a callback on a new stack asked oneTBB for its stack size after oneTBB's destructors. The queue now
asks once. `adapter.onetbb.exit_from_task` and `exit_from_main_beside_suspends` each crashed in 12 runs of 12 before.

Two hangs were left, in which a static node had closed and the queue's destructor then waited for every callback. A
model-made test found the first: a host's static owned a plug-in's queue, so the destructor ran on the new thread and waited
for the callback that was in `exit`. In the second, that callback waited for the task that was. Once a task has called `exit`,
the destructor waits a second at most. `exit_from_callback_under_a_host` and `exit_from_task_with_a_static_node` hung before.

A model-made test of those fixes held the lock of `stdout` in a task of the main thread, and the new thread waited for it. The
main thread now gets none unless it has run callbacks (`exit_from_mains_task`). oneTBB tells no other application thread from a worker.

**Wrong guesses.** These were not built. Ending with `_exit` would skip other libraries' destructors.
A second `exit` from another thread blocks in newer versions of glibc.

**Cost.** In that case, shared libraries' statics are destroyed on another thread.
