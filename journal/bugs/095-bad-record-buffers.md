# A record's bad buffer killed the process

**Found.** The manual admitted it, and a model-made test showed it in six forms. A multicast's small
chunks met it too.

**Cause.** Records were copied with `memcpy`.

**Fix.** Before each copy, one system call for each page reads a word of it or writes a byte. A
record that cannot be read is announced, and then fails at both ends as a tile does. One that cannot
be written fails in its confirmation. `send_copy` checks in the same way. A page that an
unprivileged `userfaultfd` supplies refuses the kernel and serves the program, so after a failed
check the process's map is asked whether that is the reason. A file that is truncated between the
check and the copy still raises SIGBUS: that stays a known issue, with
`Record.SurvivesItsFileBeingTruncatedInFlight`.

**Test.** `BadMemory.PastTheEndOfItsFileFailsARecord`, `ThatIsProtectedFailsARecord` and
`BadRecord.OfASendCopyFailsThroughItsCallback` each died of a signal on the released library.
`BufferDeathTest` asserted that crash. `FaultDeathTest` replaces it, and still requires that a fault
on a progress thread reaches the program's handler.

**Wrong guesses.** The first fix had the kernel make the copy, with `process_vm_readv` and
`process_vm_writev`. That closed the race, and a model-made test then showed that it harmed valid
programs. Each post waited for the lock on the address space, 1 s beside a large `mmap`. Memory of
an unprivileged `userfaultfd` was refused, and a seccomp filter killed the process. It also cut the
rate of 4 KB records from between 221,000 and 280,000 a second to between 103,000 and 147,000. It is
undone, and `RecordDeathTest.NeedsNoCallThatLocksTheAddressSpace` and
`BadMemory.IsNotMemoryThatAnUnprivilegedHandlerSuppliesOnDemand` failed with it. A pipe or a memory
file would copy without that lock, but needs a descriptor for each thread, and was not tried. A
futex call is no check for writing: it refuses a page of any `userfaultfd` where a plain write would
wait.

**Cost.** A system call for each page of a record, at each end. Three alternating runs before and
after these fixes, on a 32-core virtual machine that ran nothing else: `landfall bench rate --case
1k` gave 368,000 to 453,000 records a second before, and 336,000 to 397,000 after. The median half
trip of `pingpong --case 4k` was 70 to 74 us before, and 69 to 84 after.
