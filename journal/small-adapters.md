# Small adapters that stay ready queues

## The problem

The OpenMP adapter of 0.5 gave four wrong answers. A task read freed captures under Clang, and a freed `Message`, `Offer` or
`Pinned` under both compilers. Thread 0 ran callbacks that a program's subtotals left out. And the queue's own threads all had
the number 0, so they shared scratch space with the program. Nine scripts of hangs stood open.

They had one root. Landfall's own steps and `block_on` needed a thread of the runtime. So no thread could wait for a callback's
tasks, and some thread had to be found when all were held. That brought the reading of libgomp's private memory, deputies, spare
threads, stack switching, a watchdog, and an allocation for each callback in any program that GCC compiled with `-fopenmp`.
Once [only the program's code needs a worker](only-the-programs-code-needs-a-worker.md), none of that is needed.

All trials here are model-made.

## The options

| Option | Result |
|---|---|
| Wrappers: the node joins with a `ThreadPool`, and `team.task(f)` sends one callback to the runtime | Right in 5 of 5 runs of each ported case. A step of a chain took 34 µs instead of 26 under OpenMP, and 13 instead of 17 under oneTBB. Every program stops compiling, and the backlog and the priority over an arena's tasks are lost. It is `patches/adapters-as-wrappers.patch` |
| Plain ready queues, with a `taskgroup` round each job | Wrong. A job destroys its callback and the arguments before it returns |
| Plain ready queues, with a group round each call of a `Function` | The captures and arguments are right. But five of the ported cases have the only worker wait for a plain callback, and hang |
| The same, and `AtOnce(f)` for a callback that must need no worker | All ported cases pass. **Shipped** |

The last is the first turned round: the rare callback is wrapped, and not the usual one.

## What had to be decided

**Where the group ends.** `#pragma omp taskgroup` needs a block, and a by-value parameter ends with the call inside that block.
The C++ ABI has the caller destroy such a parameter at the end of the full expression. So `TaskGroups::call` ends the group in
that same expression, through the two functions that GCC makes of the directive. A `taskwait` there would be standard, but
misses the tasks of tasks. Handlers were plain `std::function`s, which build the parameter out of reach, so they got a thin
constructor. The core's whole cost is a thread-local load for each call.

**Which calls.** Every `Function` that a team calls. A rule for the outermost one alone has to tell the program's closures from
the library's, and loses the captures of a callback that another calls and destroys.

**Outside `run`.** Any thread of the queue's own shares a number with one of the program's. Holding callbacks until the next
`run` would let `block_on` for a drain return before them, which is a new wrong answer. So the thread that made the queue runs
them while it is in `block_on`, though never one inside another. A program that waits there on a future needs `AtOnce`, and is told so after 8 s.

**When a region ends.** A callback that began after `finish` may wait for later ones, so those must start. But a steady stream
must not keep the region open. So the team stops starting callbacks, and goes on again if the last ones outlast a wait that
doubles each time.

**Cancelling under oneTBB.** The prototype gave each callback a `task_group`. But a group of the program's becomes a child of the
context in which it is first used, and oneTBB keeps that pointer. A lasting group that a callback uses would thus point to a freed
context. With a pool of contexts, a later callback's cancel would drop its tasks instead. (This is read from oneTBB's source, and
was not built.) Only the arena's default context gets no children, and `arena.execute` gives that. It also lets a thread take
tasks with a priority again, so the second node of the adapter's graph went.

**What stays.** No oneTBB callback starts inside another, or on a half-used stack. Without the first, callbacks share per-thread
state. Without the second, a stream of callbacks whose tasks run loops overflows a stack although nothing waits. A thread that
only prints the warning after 8 s stays too.

## What it costs

- A callback keeps its worker until its tasks have ended. Tasks that wait for later callbacks can thus hold all workers.
- With over 64 ready tasks for each thread, libgomp queues no runner, so a callback's priority does not help. Thread 0 used to
  run it after a second.
- A `Message` or `Pinned` holds its room until the tasks have ended.
- Programs whose workers all wait for a plain callback hang until it is wrapped.

## Measured

All 14 cases of the prototype's test were right in 5 of 5 runs under both compilers. Five of them needed `AtOnce`.

A chain of 20,000 messages to self, each taken by a callback, ran 11 times in turn on each version. It had four cores of a busy
host. The table gives µs for a step: the median, with the best and worst. The differences are within the noise.

| | 0.5 | Now |
|---|---|---|
| OpenMP, three threads | 30.5 (27.6 to 40.5) | 29.7 (27.9 to 35.5) |
| oneTBB, two slots | 25.7 (22.6 to 30.6) | 24.3 (20.4 to 26.6) |
