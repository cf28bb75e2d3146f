# `OMP_PLACES` and Landfall's threads, still open

**Found.** By a model-made test that followed public reports.

**Cause.** OpenMP binds the main thread, and new threads inherit that. So Landfall asks OpenMP for its places, and takes
them for the rank's cores. They may be fewer, and on libomp the question starts the runtime, which binds the caller.

| Option, on paper | Why it was not built |
|---|---|
| Read the mask in a static initializer | libgomp has bound the thread by then. It would serve libomp, but not once a program that is bound already loads Landfall with `dlopen` |
| Read it in an IFUNC resolver, which runs before any initializer | The same with `dlopen`, and it runs before a sanitizer's runtime is ready. This is the one to try, with today's answer as the fallback |
| Ask libomp from a spare thread | That thread becomes the runtime's first, which can change the place that the main thread gets |
| Restore the caller's mask after asking | libomp takes the thread for bound, and the program's own binding is lost |
| Take the parent process's mask | It is wrong under `taskset`, which runs the program in its own place |

`progress_cores` places the progress threads whatever OpenMP does.

**Test.** `OpenMpPlaces.*` are expected to fail.
