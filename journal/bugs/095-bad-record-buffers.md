# A record's bad buffer killed the process

**Found.** The manual admitted it, and a model-made test showed it in six forms. A multicast's small
chunks met it too.

**Cause.** Records were copied with `memcpy`.

**Fix.** The kernel makes each copy, through a pipe: a bad page then fails a system call, whenever it goes bad. A
record that cannot be read is announced, and then fails at both ends as a tile does. One that cannot be written fails
in its confirmation. `send_copy` does the same, and so does a tile that `process_vm_readv` refuses. A page that an
unprivileged `userfaultfd` supplies refuses the kernel and serves the program, so after a failure the process's map is
asked whether that is the reason. Such memory is checked and then copied plainly. So is any, if there is no descriptor
for a pipe and `process_vm_readv` is refused too.

**Test.** `BadMemory.PastTheEndOfItsFileFailsARecord`, `ThatIsProtectedFailsARecord` and
`BadRecord.OfASendCopyFailsThroughItsCallback` each died of a signal on the released library.
`BadMemory.ThatIsTruncatedInFlightFailsAtMostThatRecord`, `BadRecord.ThatIsTruncatedDuringASendCopyFailsAtMostThat` and
`SandboxDeathTest` cover a truncation in flight.
`BufferDeathTest` asserted that crash. `FaultDeathTest` replaces it, and still requires that a fault
on a progress thread reaches the program's handler.

**Wrong guesses.** The first fix had the kernel make the copy, with `process_vm_readv` and
`process_vm_writev`. That closed the race, and a model-made test then showed that it harmed valid
programs. Each post waited for the lock on the address space, 1 s beside a large `mmap`. Memory of
an unprivileged `userfaultfd` was refused, and a seccomp filter killed the process. It also cut the
rate of 4 KB records from between 221,000 and 280,000 a second to between 103,000 and 147,000. It is
undone, and `RecordDeathTest.NeedsNoCallThatLocksTheAddressSpace` and
`BadMemory.IsNotMemoryThatAnUnprivilegedHandlerSuppliesOnDemand` failed with it. The second fix checked each page and
then copied, and a truncation between the two still raised SIGBUS.

The first pipe could take the number of a closed standard stream. A model-made test showed a log line entering it,
which shifted every later record, with success. No pipe with such a number is used now, and
`GuardedCopyDeathTest.TakesInNoOutputToAClosedStandardStream` failed before that.

A lead said that a truncated file could still kill a process with few descriptors left. Records of 4 and 70 KB, at either end,
with none to two free descriptors and with the file truncated before or during the copy, gave only errors and successes. Later
records arrived whole.

| Instead of a pipe for each copy | Why not |
|---|---|
| Spare ordinary memory | Only the process's map tells it apart. Reading that takes the lock, and an answer cannot be kept, since an address can be mapped anew |
| One memory file, at an offset for each thread | A write holds the file's lock through its page fault, and `ulimit -f` would raise a signal |
| One socket pair for all | A thread could read another's datagram, and would have to wait for it |

**Cost.** Two system calls and one more copy for each 64 KiB of a record, at each end, and up to 32 descriptors.
Three alternating runs of `landfall bench rate --case 1k`, on a machine that was heavily loaded, gave 278,000, 349,000
and 235,000 records a second with the second fix, and 257,000, 234,000 and 172,000 with the pipe. The second fix had
itself taken the rate, on a quiet machine, from between 368,000 and 453,000 to between 336,000 and 397,000.
