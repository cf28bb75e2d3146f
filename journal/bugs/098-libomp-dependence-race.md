# libomp 14 can abort when an undeferred task waits for a dependence

**Found.** `adapter.libomp` once aborted under load at `kmp_taskdeps.h`, in
`AnUndeferredConsumerWaitsForItsBlock`.

**Cause.** It is LLVM's issue 85963. The waiting thread keeps its dependence node on its stack.
Another thread that ends the predecessor lets it go, and then touches the node again.

**Fix.** While a throttle lives, the adapter [takes the call](../openmp-entry-points.md). It gives the
dependences to an empty task, whose node is on the heap, and waits for that in a task group.

**Test.** `adapter.libomp.many-dependences` crashed in three runs of three on the old adapter. The tests
of undeferred consumers had kept libomp's other threads from taking tasks, and no longer do.

**Wrong guesses.** That no fix was possible, since no call reached the adapter from such a wait.

**Cost.** One more task for each wait. Not timed.

**Without Landfall.** The race needs no detached task: with four threads, this loop in a `single`
construct ended by SIGSEGV in three runs of three. Outside a throttle it still can.

```cpp
for (int i = 0; i < 2'000'000; ++i) {
#pragma omp task depend(out : x)
  x = 1;
#pragma omp task depend(in : x) shared(sum) if (false)
  sum += x;
}
```
