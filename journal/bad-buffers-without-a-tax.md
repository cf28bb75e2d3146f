# Bad buffers without a tax

## The problem

To survive a file that is truncated in flight ([95](bugs/095-bad-record-buffers.md), [96](bugs/096-tile-truncated-in-flight.md)),
only the kernel touched a program's buffer. A record went through a pipe at each end, and a tile was copied once more at each.
Every message paid for a fault that almost none meets: 4 KiB takes 70 ns by `memcpy`, and 950 by pipe. The earlier entries
ruled out a signal handler on principle. That principle cost 40% of the record rate and a third of `bulk`.

## Options

Both receive and checksum in place.

- **A fault handler.** Each access is a plain one, after a `sigsetjmp` that saves no mask.
- **[A query of the memory map](patches/query-the-map.patch).** `PROCMAP_QUERY` says which buffers are private, writable and
  anonymous, and the rest keep the kernel's copies. An answer serves every buffer that was lent before it.

Three alternating runs on a quiet virtual machine of 32 EPYC cores, sorted. The query and the last column have the change to
`BlockPool` below.

| | 78584e8 | Kernel copies | Query | Handler | Handler and pool (**kept**) |
|---|---|---|---|---|---|
| `rate 1k`, thousands a second | 337 538 553 | 236 310 318 | 375 417 456 | 348 373 416 | 399 522 579 |
| `rate 50k-8-threads` | 385 390 457 | 230 240 289 | 394 412 489 | 322 376 451 | 346 361 409 |
| `bulk 64k`, GB/s | 3.9 4.0 4.1 | 2.5 2.6 2.8 | 3.4 3.8 4.1 | 4.1 4.4 4.8 | 3.9 4.5 4.9 |
| `bulk 4m` | 3.9 5.8 6.6 | 4.2 4.5 5.6 | 6.0 7.1 7.7 | 6.4 6.5 6.8 | 6.1 6.7 7.9 |
| `block-chain-200k`, s | 0.67 0.69 0.71 | 0.64 0.71 0.82 | 0.54 0.58 0.59 | 0.56 0.61 0.69 | 0.53 0.56 0.58 |
| `seismic-2x16`, s | 1.53 1.56 1.61 | 1.72 1.78 1.87 | 1.62 1.65 1.73 | 1.62 1.64 1.67 | 1.56 1.59 1.62 |
| `tiles 1x10g-16-busy`, Gbit/s | 8.1 8.4 9.1 | 6.5 6.9 6.9 | 6.6 7.0 7.3 | 6.1 6.8 6.9 | 6.7 7.5 7.7 |

The two are level on a kernel that has the query. The handler ships because it needs no Linux 6.11, serves mapped files and lists
as well, and lets the pipes, `process_vm_*`, the futex probe and the reading of `smaps` all go. The query would have been a sixth way to check a page, and
it crashes on a guard region. Neither wins back `tiles` beside busy workers, which 78584e8 owed to [borrowing a core](borrowing-a-core.md).

## What the handler has to get right

| Case | Answer |
|---|---|
| A fault elsewhere, even during a copy, or a signal that was sent | Only an address in the piece being copied is Landfall's. The rest goes to the previous handler, under its own mask and flags, or is queued again with its first cause |
| A jump out of a handler leaves the thread with the handler's rounding mode, mask and protection keys | The handler changes the saved program counter and returns. The jump is made from there |
| A thread that blocks the signal | The kernel would kill the process. A thread's first access looks at its mask, and one that blocks faults pays two system calls for each. One that begins to block them later crashes on a bad buffer |
| A handler that the program sets later | If it passes signals on, nothing changes. If not, it sees an ordinary crash. Taking the first place back could pass a signal round for ever |
| The handler runs on threads that never called Landfall | In a shared library their first use of a `thread_local` allocates, so it goes by a pthread key. The initial-exec model can make `dlopen` fail |
| A slow page | Nothing changes: a plain access waits as the kernel's did, and is watched in the same way |
| Pieces that overlap, which fail a checksum taken in place | Lists are still read aside. So is everything from a peer once a checksum has failed, which covers aliased mappings and two receives into one buffer |

## `BlockPool`

A free merged 1,024 spare blocks whenever that many had gathered. That took 0.6 ms, under the graph runner's lock. Now only
an allocation that would otherwise take fresh memory merges any. By itself that took 3% off `seismic-2x16`, in ranges that just touch.
