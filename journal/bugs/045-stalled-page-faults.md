# A buffer in a stalled page fault (45 and 83), still open

**Found.** By model-made tests, with `userfaultfd` and with a FUSE file system that never answers.

| What shows | Why it stays |
|---|---|
| The operation does not fail until its fault ends | No fix exists. The thread is inside a copy to or from the buffer, and only a fatal signal ends that wait. A completion would give back a buffer that the copy touches afterwards |
| Peers may lose a rank while a fault locks the address space | No fix exists. Any thread that maps memory, as `malloc` does, stops in the kernel, and a stopped rank must be lost |
| Records of other tags pause once, for up to half a second | The control thread copies records, and is replaced only when it is seen to be held. Asking first needs `mincore`, which takes that very lock, and the page can still go before the copy. Copying every record on another thread would fix it, at two more hand-offs at each end, and was not tried. [The design's entry](../slow-record-buffers.md) has the figures |
| A post of another buffer can block while the address space is locked | A post of over 16 KiB calls `mincore` before it writes the message itself, and a very long list reads the process's map. Any post may also allocate |

**Attempt.** I sent every message of over 16 KiB by way of the engine, so that no post called `mincore`. The post in
`LockedAddressSpace.BlocksNoPostOfAnotherBuffer` still waited, since it first took an express slot, which allocates 128 KiB on
its first use. With the size checked at the top of `ControlLoop::send_express`, that test passed in two runs of two. That is
not shipped. It leaves the first small post, and any other that allocates, to block as before. It also strands the code for
large express writes, and I had not timed what it costs a chain of blocks. A whole fix takes all of a post's memory from
pools that are filled ahead.

**Test.** `StalledPage.*` and `LockedAddressSpace.*` are expected to fail.
