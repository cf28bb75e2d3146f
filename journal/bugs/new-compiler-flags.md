# Two compiler flags broke programs

**Found.** By a model-made test of the ways to build against the library.

| Flag | Cause | Fix | Test |
|---|---|---|---|
| `-fno-exceptions` did not compile `onetbb.hpp`, as it had in the release | The contexts for callbacks threw `bad_alloc` | oneTBB throws it | `adapter.onetbb.without_exceptions` |
| `-D_GLIBCXX_DEBUG` built, and crashed in `join` | Standard containers cross the interface, and that mode changes their layout | `Node::join` has an ABI tag in that mode, so a mixed build does not link | `examples.debug_containers_do_not_link` |

**Wrong guesses.** An `#error` would also refuse a program that builds Landfall itself with the flag.
