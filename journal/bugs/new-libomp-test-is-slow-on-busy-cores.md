# `adapter.libomp` is slow on busy cores

**Found.** It took 160 s in a test run on a crowded machine.

**Cause.** While a detached task is pending, libomp's threads never sleep, whatever `OMP_WAIT_POLICY`
says. They call `sched_yield`, and each call gives a busy neighbour a whole time slice. The three cases
of `ManyPendingReceivesReleaseTheirTasks` wait for the peer at each of their 1,200 to 5,000 `taskwait`s.
They took 15 s of 22 s on four cores with little else to do, and 51 s at a load average of over 200.

**Fix.** None is needed. It is slow and not unsteady: it asserts no time but a minute for posting its
receives, runs alone, and has 600 s.

**Wrong guesses.** With `KMP_USE_YIELD=2`, which makes the threads spin instead, the first of those cases
took 37 s beside 17 s under the same load.

**On two quiet cores** it could also crawl for minutes, and that was the test's own fault. `WorkersAreLoweredOnlyWhenAsked` moved a
team to `SCHED_IDLE` from a thread of its own. But libomp has one pool for the process, so later teams of four got those threads, which
starved beside the spinning ones. The same check now has its own process, as `adapter.libgomp.lowered` and `adapter.libomp.lowered`.
