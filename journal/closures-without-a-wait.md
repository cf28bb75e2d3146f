# Keeping an OpenMP callback's captures without holding its thread

## The problem

A task that GCC compiles inside a lambda keeps a pointer to the lambda, and reads each capture through it, references
too. 0.4 destroyed the lambda when it returned, so such tasks [read freed memory](bugs/clients-03-openmp-captures.md).
The first fix waited in a task group. That held a thread, and an `OrderedQueue`'s turn, while the tasks might need
later callbacks. Five programs that 0.4 ran then hung.

Three things are needed at once:

1. A closure outlives its tasks.
2. No thread waits for those tasks.
3. A closure without tasks ends at once. It may own a tile, or a `Message` whose room a sender waits for.

So the adapter must learn whether a job has tasks left, without waiting. OpenMP has no call for that.

## Options

Only the first, the second and the last were built.

| Design | Verdict |
|---|---|
| Wait in a task group | Breaks 2 |
| The same, and [pass the ordered turn on](patches/ordered-queue-passes-its-turn.patch) | Mended one program of the five |
| Keep all closures until the region ends, or until the team is idle | Breaks 3. A busy team is never idle |
| Keep only closures without a destructor | The manual's recipe captures `finish`, which has one |
| Run later callbacks on top of the wait | The inner group buries the outer one's tasks, and the stack has no bound |
| Interpose `GOMP_task` | [It was removed before](openmp-ready-queue.md): it fails in silence, and with static runtimes |
| **Open a group for each job, and read libgomp's count of its tasks** | Chosen |

The event of a detached task is that task's address in libgomp, and the task points to its group. If the group is empty
when the job returns, it is closed in the ordinary way. Otherwise it stays open, and the dispatcher looks at its count
after 1 ms, and then up to 32 ms apart. It looks more often once `finish` has been called.

This depends on a private layout. So the first job makes a team of one, and checks that the count goes through 1, 2, 3
and 0 as tasks are made and run. If it does not, each job waits in a task group, which can hang but gives no wrong answer.
Clang's tasks copy their captures, and need none of this.

A closure must also stay at its address. Once a program has loaded the adapter, `Function` puts the program's closures on
the heap, with a shared owner. Moving one there at its call would race with other calls of a stored `Callback`.

## Results

`tests/adapters/openmp_test.cpp`, compiled by GCC 12.2, passes on libgomp 12.2, 14 and 16.2. That includes the test
that would hang if the check failed. On libgomp 11.1 that test crashes, as does a program without Landfall whose
dependent task outlives its parent.

## What it costs

One allocation for each callback with captures, in programs that GCC compiles with this adapter. Other programs read one
flag when they make a callback, and no longer read a thread-local when they call it. `run` returns up to 1 ms after its last
task.
