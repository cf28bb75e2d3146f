# A rank was lost while StarPU made many tasks ready

**Found.** By a model-made test of the adapters: [find 6](../finds/adapters.md).

**Cause.** Handles were released on the thread that answers heartbeats.

**Fix.** They are released on the thread that runs the program's callbacks.

**Test.** `StarPuMpi.slow_release`. The script now keeps to one core. With a core to itself, the releasing
thread keeps StarPU's lock from the worker: 25,000 tasks took 16 to 26 s on three cores, and their run under 5
s on one.

**Wrong guesses.** I blamed the idle hook for that slowness, but it stayed without the hook.

**Cost.** Each transfer wakes one more thread.
