# A callback from before the adapter's plug-in lost its captures under its OpenMP tasks

**Found** by a model's reading of the adapter. On the old code, 61 of 100 tasks saw their captures.

**Cause.** Closures went to the heap only once the adapter's header had been loaded.

**Fix.** Any code that GCC compiles with `-fopenmp` and Landfall's headers turns that on. Only such code can have a task in a lambda.

**Test.** `teams/callbacks_before_the_plugin_lose_captures`.

**Not built.** Moving the closure at its call would race with other calls of a stored `Callback`.

**Cost.** One allocation for each callback in such programs, also if they never use the adapter. Not timed.
