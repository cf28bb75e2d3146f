# A record's bad buffer killed the process

**Found.** The manual admitted it, and a model-made test showed it in six forms. A multicast's small
chunks met it too.

**Cause.** Records were copied with `memcpy`.

**Fix.** Each operation names the function that copies its buffer, and for a program's memory that
is `process_vm_readv` or `process_vm_writev`. A record that cannot be read is announced, and then
fails at both ends as a tile does. One that cannot be written fails in its confirmation. `send_copy`
uses the same copy.

**Test.** `BadMemory.PastTheEndOfItsFileFailsARecord`, `ThatIsProtectedFailsARecord`,
`ThatIsTruncatedInFlightFailsAtMostThatRecord` and `BadRecord.OfASendCopyFailsThroughItsCallback`
each died of a signal on the released library. `BufferDeathTest` asserted that crash.
`FaultDeathTest` replaces it, and still requires that a fault on a progress thread reaches the
program's handler.

**Wrong guesses.** A check of each page followed by a plain copy is cheaper and takes no lock, but a
truncation can fall between the two. It remains for sandboxes, and for records while a slow fault
may hold the address space. Its check for writing was a futex call, which refuses a page of
`userfaultfd` where a plain write would wait. The slow-record tests showed that, and it is now a
write of one byte.

**Cost.** A system call at each end of each record, which takes the address space's lock for
reading. Three alternating runs of the commits before and after, on a 32-core virtual machine that
ran nothing else: `landfall bench rate --case 1k` gave 221,000 to 280,000 records a second before,
and 103,000 to 147,000 after. The median half trip of `pingpong --case 4k` was 93 to 124 us before,
and 96 to 140 after.
