# A buffer in a stalled page fault (45 and 83), still open

**Found.** By model-made tests, with `userfaultfd` and with a FUSE file system that never answers.

| What shows | Why it stays |
|---|---|
| The operation does not fail until its fault ends | No fix exists. The thread is inside a copy to or from the buffer, and only a fatal signal ends that wait. A completion would give back a buffer that the copy touches afterwards |
| Peers may lose a rank while a fault locks the address space | No fix exists. Any thread that maps memory, as `malloc` does, stops in the kernel, and a stopped rank must be lost |
| Records of other tags pause once, for up to half a second | The control thread copies records, and is replaced only when it is seen to be held. Asking first needs `mincore`, which takes that very lock, and the page can still go before the copy. Copying every record on another thread fixes it: see the attempt below. [The design's entry](../slow-record-buffers.md) has the figures |
| A post that needs more memory can block while the address space is locked | The heap grows by `brk` or `mmap`. Operations come from a pool, which grows by 256 at a time. Filling it ahead only moves the limit, and 2^24 of them would take 10 GB of address space |

**Fixed: posts asked for the lock themselves.** A post of over 16 KiB called `mincore` before it wrote the message, the first
small one allocated 128 KiB, a packed list was copied by `process_vm_writev`, and a very long one read the process's map. Now
a posting thread writes only sends of up to 16 KiB, from space that `join` has allocated, and copies only through a pipe.
The code for larger writes and for plain copies of long lists is gone.

**Cost.** A chain of 2,000 blocks of 200 KiB took 1.10, 1.09 and 0.98 s before, and 1.31, 0.95 and 0.95 s after. Sending 1 MiB in
pieces of 16 bytes took 4.3, 3.8 and 3.1 ms, and then 4.2, 4.9 and 3.7 ms. A model-made test saw 4 MiB in pieces of 8 bytes go
from 26 to 36 ms. The runs alternated, on a machine with other work.

**Attempt at the pause.** With the `CopyWatch` never calm, every record is copied on a temporary thread, and
`StalledPage.DoesNotPauseTheRecordsOfOtherTags` passed. In three alternating runs, `landfall bench rate --case 1k` fell from
250,000, 242,000 and 286,000 records a second to 82,000, 95,000 and 83,000, and the chain above took 1.7 to 2.0 s. It is not shipped: every
record would pay that, and wait for two more threads to get a core, to spare one pause after a file system has hung.

**Test.** `LockedAddressSpace.BlocksNoPostOfAnotherBuffer` failed without that. `StalledPage.*` and
`LockedAddressSpace.BlocksNoPostThatNeedsMoreMemory` are expected to fail.
