# Two calls that sleep where the control thread must not

## Starting a thread

A mover that a page fault holds up is replaced. The control thread used to start the replacement,
and that maps a stack. A fault on some file systems holds the address space's lock for as long as it
lasts, so the control thread waited for the very fault that it was working around. A crash of
another rank was then reported after 18 s.

| Option | Why not |
|---|---|
| Map all stacks in advance | A new thread's first `malloc` maps an arena, which takes the same lock |
| A fixed number of spares | One slow tile can hold several threads, and up to 1,024 may be held |
| One thread that starts others on request | Even the first fault would queue a writer on the lock. Before Linux 6.4, every page fault in the process waits behind that writer |

So there are two spares, which have made their first allocation. One takes the first replacement,
and a mover that returns becomes a spare again. Only when the last is needed does it start another,
and neither the control thread nor the health thread waits for that. The tests block and fail the
starting of threads. None holds the real lock, which `userfaultfd` releases.

## Opening descriptor 64

After the node took four more descriptors for its CPU accounts, record p99 under an incast of eight
went from 0.2 ms to between 8 and 23. The new placement of threads was the obvious suspect, but
switching it off changed nothing. p99 and p99.9 lay exactly 9 ms apart at 1,000 records a second, which means a
single pause. `strace -T` showed it:

```
socket(...) = 64 <0.020163>
```

The kernel doubles a process's descriptor table on demand. If the process has threads, it then waits
for an RCU grace period. So every job had paid 20 ms on its control thread at 64, 128, 256 and so on.
`join` now grows the table once, by ten descriptors for each rank, and p99 is 0.18 ms again.

A job of more than about four ranks pays those 20 ms in `join`. I first overlapped them with joining, on
a thread of their own. A test that counts threads then failed, probably because that one was still
listed after `join` had returned. So the plain call stayed.
