# Reading and writing in steps

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

One thread owned every control connection. A posting thread got round it by a lock-free lane with its own
layout code, credit and adoption of sends, and nineteen places had to recall that lane before they touched
a peer. A slow page had a second way round: a watch, a stand-in thread and copier threads.

## The design

A write is planned under the lock: headers go into the step's buffer, frames take their numbers, and each
payload is only noted and pinned. Checksums, copies and the system call follow outside. The poster's write
is the same step, limited to its own message.

**A slow page costs no connection.** The first plan was that an abandoned step loses its link. With 200 slow
buffers that is 200 reconnections. But the checksum reads every payload before the system call, so a held
thread has written nothing yet. One atomic cursor says which payload it is in. Abandoning takes the claim
back by the same rewind that a new connection uses, and keeps that one pin. A buffer that fails its check
takes the same way back. Only a thread that stays inside `sendmsg` loses the link, and only after 0.3 s,
because a thread that merely waits for the socket's lock looks the same for a moment.

A short write's remainder is copied. Keeping the pins instead would let a full socket delay a revocation.

The stream from a rank to itself has no socket. Its write step swaps buffers with a read step.

One thing went wrong at once: a connection can arrive from its handshake with the answer still unwritten,
so a first write has to go behind that.

## Checking a block's pages

Above `eager_bytes` a bad page must be an error. Microseconds for 200 KiB of cold memory, the median of
1,500, on a busy host:

| Before the copy | The check | With the copy | With huge pages: the check | With the copy |
|---|---|---|---|---|
| Nothing | | 15.8 | | 10.9 |
| One byte of each page by `process_vm_readv` (**kept**) | 4.6 | 12.4 | 4.0 | 13.1 |
| The same by `readv` from `/dev/zero` | 3.6 | 10.3 | 2.4 | 11.4 |
| `MADV_POPULATE_WRITE` | 32.2 | 44.8 | 1.0 | 13.4 |
| `MADV_POPULATE_READ` | 20.4 | 34.8 | 1.1 | 12.3 |
| Residency, from `/proc/self/pagemap` | 7.0 | 21.2 | 1.6 | 12.4 |

The aim had been to take these calls off the path. But the touch prefetches, so with small pages the copy
wins back more than it costs. `madvise`, the obvious replacement, is far worse. `/dev/zero` gains 2 us for
another descriptor, and cannot check a read. The residency check is a real cost. It stays, since without it
a post of a block from a cold file waits for the disk. Up to `eager_bytes` nothing is checked any more, so
there a poster takes the faults of its own buffer.

Not built: the checksum in a trailer, so that `sendmsg` itself is the check, and reading straight into the
posted buffer. Both move a slow page's fault inside the socket's lock, where it does cost the connection. In a
profile of `halo` all copies in user space were 0.6% of the samples, and `sendmsg` 7%.

## Which step goes first

Pushes went first, then reads, copies and writes. That order is right for latency, and it lost healthy peers:
a callback that posts inside `push` always leaves another push, so no socket was ever read. Now the kinds take
turns at going first once 16 claims have passed with no idle moment.
