# An `operator new` that calls no handler makes a shortage fatal (open)

**Found** while fixing [a later `std::new_handler`](core-14-later-new-handler.md).

**Cause.** The handler is Landfall's only place to wait, and an exception would leave the protocol's work half done.

**Attempt.** ../patches/wrap-operator-new.patch has the linker put a loop of retries around the shared library's own calls.
The test then holds, in 2 of 2 runs, and so did a run in which every other allocation failed. But with a buffer that is too small,
that rank still aborted. Calls inside libfmt and libstdc++ are not wrapped, and an error's text comes from libfmt. The static
library would need the option in each program's own link.

**Test.** core/new_without_a_handler_aborts.sh is expected to fail.
