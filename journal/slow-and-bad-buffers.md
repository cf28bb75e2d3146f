# Slow and bad buffers

## The problem

A mover that took a page fault inside `recvmsg` or `sendmsg` held that socket's lock. The next grant on
the socket then blocked under the movers' own lock, so a 15 s fault stopped every tile and every error,
and healthy peers were lost. A read-only receive buffer gave `EFAULT`, which was taken for the sender's
fault. An unreadable send buffer crashed the process in the checksum. A library may not install signal
handlers, so the kernel has to touch such memory first.

## Options

Microseconds for one cold chunk of 512 KiB, in 4 KiB pages, on a busy virtual machine. The checksum and
one copy take 65 to 80.

| Option | Cost | Result |
|---|---|---|
| `MADV_POPULATE_READ` or `_WRITE` | 22 to 35 | Too slow, and needs Linux 5.14 |
| `mincore` | 0.6 | Misses protection, and pages that are slow to become writable |
| Copy first, checksum afterwards in a trailer | 30 to 36 more | The fault would also hold the socket |
| One byte of each page through `process_vm_writev` or `_readv` | 6 to 9 | **Kept** |
| A futex call for each page | Not measured | Kept for sandboxes that refuse the above |

Prefetching ahead of the checksum, to win the cost back, made the checksum slower.

## The design

- A mover touches the pages of its next chunks outside every lock, one transfer at a time.
- If it is not back within two ticks, a new thread takes over its loop. While any is held up, two
  milliseconds are enough. At most 1,024 wait at once. Beyond that tiles wait too, but errors do not:
  releasing a buffer needs no mover.
- A chunk whose buffer is bad or held up still travels, as filler with a code in its header. So the
  stream stays open, and the far end sees no reset that it would count as a fault.
- A write check scribbles, so no chunk is read into a transfer while a check of it is unaccounted for.
  The simulator's check scribbles too.
- Nobody calls a socket that a mover is using. A read or write that is held up for five ticks loses its
  stream and its thread in the same way.
- The receiver relies on that last rule for chunks of 256 KiB or more, and reads them alone and
  unchecked, until one meets a bad or slow page. The sender cannot, because of the checksum.

Two cases remain. Memory that is unmapped between the sender's check and its checksum still raises the
signal. A page that turns slow after its check holds up the other small chunks of that one call.
