# Detached tasks in a team of one

Versions: libgomp 12.2, and Debian's libomp 14.0.6 with clang 14.

## libgomp

Beyond 64 live tasks a thread, libgomp runs each new task at once. New tests with a team of one showed
two ways in which that went wrong, and neither appeared in larger teams.

**An ignored event.** To run a task with dependences at once, the creator first runs the queued tasks
that it depends on, and frees them without looking at their events. `if (false)` does the same at any
count. The only remedy inside the task's body is to wait for the operation there. But a body that
always waited would deadlock under the program's own `taskwait`, which starts a receive's task before
the send's that the peer needs. So the body has to know who called it.

| Way to tell | Outcome |
|---|---|
| A flag that the throttle sets (0.1.0) | It cannot tell the program's `taskwait` from the faulty wait |
| Create a task, and see whether it is run at once | Not built. It misses `if (false)`, and a consumer's second dependence, when the count has dropped again |
| Let `completion()` wait in the consumer | Not built. The operation can end between the two tasks, and fulfil the freed event |
| Look for the faulty function on the call stack | Chosen. A probe task learns its address once. The walk is skipped if the operation has ended, if another thread runs the task, or if the throttle does |

**A held thread.** A detached task that is run at once holds the only thread until its operation ends.
With the send's task queued as the 65th and the receive's as the 66th, both ranks hung. A `taskwait` in
every `admit` would lose all overlap, and would not remove tasks that earlier tasks left behind. So
`admit` creates as many empty tasks as it is told of, and sees whether they are queued. If not, it
waits for the earlier tasks and tries again. If they still do not fit, the empty tasks stay, and the
whole group runs in the order of its creation. The manual's rule already makes that order safe.

In a team of one, a pair of tasks whose operation had ended cost 0.26 to 0.30 CPU-us before and 0.56 to
0.60 after (three runs of 200,000 pairs). Larger teams create no empty tasks.

One case is beyond the adapter. A program that creates more tasks than it told `admit` can fill the
queue between a send's task and a receive's. libgomp then holds the thread, and offers no way to run a
sibling from there. The result is never wrong, but two ranks that both do so wait for each other.

## libomp

All four existing tests of a team of one aborted on an assertion at `kmp_runtime.cpp:2375`. LLVM's issue 66654
shows the same assertion for one empty detached task in a `single`. It fires after the barrier that ends
the `single`, where the adapter has no code left to run, so the state cannot be repaired.

A new call that takes the program's loop as a function could open a larger team, but programs written
for 0.1.0 would still abort. libomp also exports GCC's old `GOMP_parallel_start` and
`GOMP_parallel_end`, with which the caller goes on as the first thread of a new team. The throttle uses
them to hold a team of two for as long as it lives. The second thread sleeps, so a program that sized
its arrays for one thread, or takes no locks, stays right.
