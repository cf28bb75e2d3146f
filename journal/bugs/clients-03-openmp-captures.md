# An OpenMP task read its callback's captures after they were gone

**Found.** By a model-made test of the clients: [find 3](../finds/clients.md).

**Cause.** GCC's tasks reach captures through the closure, which was destroyed when the callback returned.

**Fix.** Under GCC, on a `TeamQueue`, a `Function` calls a closure inside a task group. That covers every kind
of callback, since it is compiled with the program's own.

**Test.** `OpenMpTeam.ACallbacksTasksMayUseWhatItCaptured`.

**Cost.** Until a callback's tasks have ended, its thread runs only those.
