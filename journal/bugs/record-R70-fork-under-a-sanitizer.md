# A forked child hung in `exit` under AddressSanitizer

**Found.** By `IsNotThatOfAForkedChild`, in 26 of 576 crowded runs.

**Cause.** The child inherits a lock of the sanitizer's allocator. A program without Landfall shows
it too, in which one thread allocates while another forks children that call `exit`: 1 of 30 hung,
and none without the sanitizer. Landfall's exit handlers compare the process id before they take a
lock.

**Fix.** None in the library.

**Test.** It stays skipped under that sanitizer alone.

**Cost.** None.
