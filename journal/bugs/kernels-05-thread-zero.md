# Thread 0 runs overdue callbacks, which programs for 0.4 do not expect

**Found** by a model-made test of [the adapters](../finds/kernels.md). One program overflowed thread 0's stack, and one left its
subtotal out of a sum.

**Cause.** Thread 0 takes callbacks when no worker has started one for a second. 0.4's manual said that it runs none.

**Fix.** For the stack: it takes them only if its stack is about as large as a worker's. `kernels/thread_zero_lacks_the_stack`.

**Cost.** With `OMP_STACKSIZE` above `ulimit -s`, callbacks wait for a worker, as in 0.4, unless every worker is in `block_on`.

**Open.** `kernels/thread_zero_loses_subtotals`. A worker that computes cannot be told from one that waits for a callback, and thread 0
has the only free number. [The attempt](../patches/openmp-no-overdue-callbacks.patch) takes the rule out. Its results are
[with the other trades](openmp-04-hangs-that-trade.md).
