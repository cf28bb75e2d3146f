# A correct program got reports under ThreadSanitizer

**Found.** By a model-made test that followed public reports: 45 of them, with an installed library.

**Cause.** The sanitizer intercepts the library's allocations, copies and system calls, but does not see its atomics. So
each lock-free hand-over looked like a race.

**Fix.** Those places call the sanitizer's `__tsan_release` and `__tsan_acquire`, which are weak symbols: `JobStack`, the
pool of operations, the express lane and its slots, the pipes, a handler's last job, `OrderedQueue`, and through the
standard library's hooks every `shared_ptr`. A build with the sanitizer leaves the calls out.

| Option | Why not |
|---|---|
| A suppression for the library | It would also ignore the library's mutexes, and the order between a post and its callback |
| Install a second, instrumented library | It would fit one compiler's runtime, and programs would have to choose it |

**Test.** `ThreadSanitizer.*`. A smaller form of their program got 51 reports without the fix. They do not cover the paths of
a stalled page fault.

**Cost.** A test of a null pointer at each hand-over. Not timed.
