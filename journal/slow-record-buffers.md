# A page fault in a record's buffer

## The problem

The control thread copies each record from or to the application's buffer. A buffer in a mapped file
on a slow file system can hold that thread in a page fault for as long as the file system likes.
`tests/cluster/slow_record_test.cpp` makes such faults with userfaultfd, and its first twelve cases
all failed. With a fault of 15 s the node's healthy peer lost it after 7.8 s, since a process counts
as running only while its control thread finishes turns. With 200 faults of 50 ms in a row, no single
one was long, and records on other tags still missed their limit of 1.5 s.

## Options

CPU nanoseconds for each copy in a loop that does nothing else, on an AMD EPYC virtual machine. Each
is the best of nine passes, and the ranges cover two runs. "Cold" is a random place in 512 MiB.

| Around the copy | 64 B, warm | 64 B, cold | 4 KiB, warm | 4 KiB, cold |
|---|---|---|---|---|
| Nothing | 2.8 to 3.0 | 35 to 40 | 48 | 401 to 488 |
| Two plain stores and two loads (**kept**) | 3.0 to 3.2 | 45 to 47 | 48 to 52 | 372 to 451 |
| A store and an atomic exchange | 8.1 | 67 to 73 | 61 to 63 | 408 to 450 |
| `mincore` first | 612 to 631 | 1,095 to 1,124 | 688 to 713 | 1,170 to 1,232 |

- **Ask first, with `mincore`.** It costs a system call, and the page can go between the answer and
  the copy. A resident page of a file can still be slow to become writable.
- **Touch the pages when posting.** Posting would block, and a receive may wait for hours after it.
- **Always copy on another thread.** Each record would pay a second copy, and two more hand-offs on
  each end. That is what a record exists to avoid. It is kept for the times when buffers are slow.
- **Vouch for the process during a copy.** Peers would keep the node, but its errors would still wait.
- **Replace the control thread at each slow copy, and nothing else.** A slow file system rarely has
  one slow buffer. Each would stall the node again, and faults just under the threshold would add up.
- **Mark the copy, replace the thread once, and then copy elsewhere** (kept).

## The design

1. The control thread marks each copy in the `CopyWatch`.
2. On each tick the health thread's `Watchdog` looks for a turn that is over 0.1 s old and is in a
   copy. It then doubts the watch. From then on the control thread starts no copy: `Copiers` make
   them, by way of a heap buffer, with a thread for each one that is held.
3. If the marked copy has still not ended two ticks later, a stand-in thread takes the Engine. It
   closes the one connection whose frames were in the turn's buffers, which loses nothing, and goes
   on with new buffers. The held operation counts as being with the movers.
4. When the fault ends, the control thread unwinds by an exception, posts the release and takes the
   Engine back. So there is at most one stand-in, and `close` always joins the same thread.
5. After 3 s without a stand-in, copies are made in place again.

The mark needs no fence. The stand-in reads it at least 0.15 s after the doubt was published, so
either it sees the mark cleared or the control thread sees the doubt. A compare-and-swap settles the
second case. A fence would wait for the copy's cache misses, as the table's third row does.

Posts run inside `noexcept` jobs, which an exception cannot leave. So a post that finds its record
waiting has the copy made just after the job (`Deliveries::finish_post`).

A thread that is stuck anywhere else, as in `ReadyQueue::push`, has no mark and is not replaced. Its
peers still lose the process.

## What failed

The two cases with 200 slow buffers at the receiver still failed, with a healthy record waiting 4.0
and 10.0 s. Unconfirmed records use up the eager allowance, so the rest were pulled. The movers took
two ticks to give up on each buffer, and never gave up on one of 50 ms. Now, while a mover is held up
or the watch is not calm, the control loop looks for slow page checks every millisecond, and 1,024
movers may be held up instead of 64.

## Checking the repair

A throwaway patch had the simulator take over one copy in eight, for up to 20 ms, and then stay wary
for up to 1 s. That made 60,438 takeovers in 20,000 schedules. With it 16 schedules failed, and
without it also 16, of which 15 were the same seeds. In the other, the resets of a closed connection
were lost in a cut, and its far end went on refusing new connections in favour of that one.

## Limits

- A buffer that is not valid memory crashes the process, as `memcpy` would. Catching that needs a
  signal handler or a system call for each record.
- Beyond 1,024 held copies, further records wait for a thread. Their errors do not.
- Faults that keep every turn under 0.1 s go unnoticed, and slow the node by that much a turn. Short
  faults in pulled messages alone are taken one after another by each mover.
