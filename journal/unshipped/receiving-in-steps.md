# Receiving in steps

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

The control thread used to match a message, copy it, push its completion and write its confirmation in
one go. Nothing could come between those, and several promises leaned on that without saying so. With one
lock that any thread may take, the copy and the push must be made outside it. So an ending can now fall
between any two of them.

## What can come between, and what was done about it

| Between | Comes | Would have | Now |
|---|---|---|---|
| Match and copy | The sender's `leave`, often in the same read | Failed a message that had arrived whole, so "send, then close" would lose it | The `leave` is held until that peer's copies have ended |
| Match and copy | A close, a revocation or a loss | | The receive fails, once its copy has let go. Each of these always raced with the message |
| Settling and push | Our own `leave` | Told the sender "certainly not delivered" of a message that was | A `leave` waits for the confirmations that are owed |
| Push and confirmation | The session ends, and another begins | Sent the old id to a new process, where it may name another send | Held confirmations carry the stream's epoch |
| Settling and push | A replacement's fence | Queued the old process's message after the `join` had returned | The fence is answered `busy` until that push has returned |

The first four were found by reading. The last was missed: the lease is checked at the claim, and it seemed
that a late push was no worse than a pause just after the old check. But a pause stopped the thread that
answers fences too, and now another thread can answer. The simulator found it once it could delay a step.

## Options for an ending that meets a copy

- **Let a receive that holds its bytes survive the ending.** It is the neatest rule to state. But the peer's
  `left` event would then precede the receive's completion, settling would need an exemption, and a
  readmission could find something left of the old session. Not built.
- **Delay every ending until the copies are done.** A delayed input is always legal, so nothing else
  changes. But a revocation or a close is a post, and later posts may not pass it. The thread that drains
  them would have to spin or learn to wait. Not built.
- **Delay only the `leave`** (kept). It is the one ending that is ordered behind messages, and the last frame
  of its stream, so nothing has to wait behind it. It waits half a second at most, or a slow page would hold
  up the peer's close.

## Options for holding a confirmation

A barrier in the stream's queue would have kept every control frame in order for free. But under load there
is always a next push, so it needs a position for each push, and it ties the stream to the ready queue. Only
`leave` cares about the order. So the push step holds the confirmations, and `leave` asks it.

Receives are settled when the push is claimed, not at the end of each turn. That keeps the lease's check
next to the push, and a poster's turn does none of it.

## Slow pages

A list of copies has one atomic cursor. Abandoning it frees the copies that are done, keeps the one that is
running, and turns the rest into ordinary steps with their own copy of the bytes. The first plan kept the
old wary mode as well, with a thread for each suspect copy, since 200 slow buffers at 0.3 s each would take
a minute. That became needless once a thread that is asleep in the kernel could be abandoned after a
millisecond or two.

The first version let that one rule serve for heads too, and dropped their check of residency. Then a head's
slow page held a reader until it was replaced, and a test that forbids exactly that had to be loosened. That
was the wrong way round, and the check came back. Pulling what is not resident would have been simplest, but
an inline block cannot be pulled, and a buffer fresh from `malloc` looks just like a slow one. So such a copy
is made by a spare thread. Heads still lost their charge to the budget, and a part that fails is pulled.

Median microseconds for two ranks to swap a block over loopback, in three alternating runs:

| Receive buffer | 200 KB, before | Now | 1 MB, before | Now |
|---|---|---|---|---|
| Resident | 349 to 376 | 251 to 297 | 819 to 920 | 686 to 739 |
| Freshly mapped | 500 to 553 | 469 to 534 | 1,448 to 1,570 | 1,142 to 1,380 |

"Before" is the whole earlier data path, so this shows that nothing was lost, and not what the check costs.

## An idle peer

Giving each module its own vector of per-peer state took an idle peer to 1,244 bytes, where a test allows
1,000. The larger of those states are now made on first use.

## Checking a large buffer

A bad buffer above `eager_bytes` must give an error, not a signal. Microseconds for 200 KiB in cold memory,
one run on an AMD EPYC virtual machine:

| Way | 4 KiB pages | Huge pages |
|---|---|---|
| The copy alone | 10.6 | 6.8 |
| **The kernel writes one byte of each page, then the copy** | 10.3 | 9.5 |
| `MADV_POPULATE_WRITE`, then the copy | 35.5 | 7.3 |
| `mincore`, and `process_vm_readv` does the copy, as heads did | 30.9 | 25.8 |

`MADV_POPULATE_WRITE` was the expected winner. The touches are nearly free, probably because they take the
cache and TLB misses that the copy would have taken. `PROCMAP_QUERY` answers in 0.5 us, but needs Linux 6.11
and says nothing of a file's end.

## The cost of a message

Shares of the receiving control thread's samples, by `perf`. The host was too busy for rates to show
differences of this size.

| | Seismic, 2 ranks of 3 cores | `rate 50k` |
|---|---|---|
| Finding and unlinking the receive | 7.3% | 11.6% |
| The same, with 32 frames' buckets, entries and operations prefetched in three passes | about 3% | 5 to 7% |

In `rate` the loop over the copies shows 9 to 13%, most likely the cursor's atomic waiting for the last copy's
misses. Prefetching the next buffer for writing gave 8 to 10%, which is within the noise, so it was left
out. In `fine`, 80% of that thread is the kernel's, and no function of matching reaches 1.5%.
