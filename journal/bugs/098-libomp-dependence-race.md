# libomp 14 can abort when an undeferred task waits for a dependence

**Found.** `adapter.libomp` once aborted under load at `kmp_taskdeps.h`, in
`AnUndeferredConsumerWaitsForItsBlock`.

**Cause.** It is LLVM's issue 85963. The waiting thread keeps its dependence node on its stack.
Another thread that ends the predecessor lets it go, and then touches the node again.

**Fix.** None is possible in the adapter, which decides neither which thread ends a task nor when
the waiter returns. The test can no longer meet the race: on libomp the team's other threads take no
tasks while it runs. It asserts what it did, and is unchanged on libgomp.

**Test.** `Libomp.RunsUndeferredTasksThatWaitForTransfers` is expected to fail.

**Cost.** None.

**Left.** The race itself. It needs neither Landfall nor a detached task: with four threads, this
loop in a `single` construct ended by SIGSEGV in three runs of three. No call reaches the adapter
from such a wait, so it cannot refuse one.

```cpp
for (int i = 0; i < 2'000'000; ++i) {
#pragma omp task depend(out : x)
  x = 1;
#pragma omp task depend(in : x) shared(sum) if (false)
  sum += x;
}
```
