# The tasks of a C callback outlived its completion

**How it showed.** C code got a node on a `TeamQueue` through `c_handles.hpp`. Its callbacks made OpenMP
tasks that read `done->size`. The sum was garbage under GCC and Clang, with status 0.

**Cause.** The task group lay round the library's own wrapper, and the `landfall_completion` is a local
variable of that wrapper.

**Fix.** Each C callback that gets a pointer is called inside a task group of its own.

**Test.** `OpenMpTasks.ShareTheCompletionOfACallbackInC`.
