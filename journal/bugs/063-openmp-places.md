# `OMP_PLACES` and Landfall's threads

**Found.** By a model-made test that followed public reports.

**Cause.** OpenMP binds the main thread, and new threads inherit that. So Landfall asked OpenMP for its places, and took
them for the rank's cores. They may be fewer, and on libomp the question starts the runtime, which binds the caller.

| Option | Outcome |
|---|---|
| Read the mask in a static initializer | Not built. libgomp has bound the thread by then. It would serve libomp, but not once a program that is bound already loads Landfall with `dlopen` |
| Read it in an IFUNC resolver, which runs before any initializer | Chosen. The places are added, for `dlopen`. In C++, the resolver still called the thread sanitizer under clang and the profiler under GCC, whatever its attributes, so it is in assembly |
| Ask libomp from a spare thread | Chosen. The fear was that the main thread would get another place. It does not, since it has asked for the policy first: under six settings, teams had the same cores with and without `join` |
| Restore the caller's mask after asking | Not built. libomp takes the thread for bound, and the program's own binding is lost |
| Take the parent process's mask | Not built. It is wrong under `taskset`, which runs the program in its own place |

**Fix.** A thread whose cores are one of OpenMP's places counts as bound. Landfall's threads then get the cores that the
process had at load, and all places. Any other thread passes on its own cores.

A model-made test of that fix pinned its rank before libomp started. Its cores were then a place, and Landfall's threads
left them. So the cores at load count only if OpenMP says that it started with as many (`adapter.libomp.own-cores`).

**Test.** `adapter.libgomp.worker-cores` and `adapter.libomp.caller-cores` fail on the old library. The resolver was also
run without PIE, with link-time optimization, under both sanitizers, and with gold and lld.

**Cost.** Where OpenMP binds, one short thread for each question. On other processors than x86-64, and under a `dlopen`
from a bound thread, Landfall's threads still get only the places.
`Libgomp.LeavesTheWorkersOfAPlugInAllOfTheRanksCores` is expected to fail. By then the mask is gone, and OpenMP tells only its size.
A thread could widen its mask to see whether that is every core of the control group. That was not kept: it leaves the cores
that the user gave, and helps only a rank that has them all. No other processor was at hand to test a resolver on.

**Intel syntax.** The assembly did not build under `-masm=intel`. It now has both forms (`adapter.intel_syntax.worker-cores`).
