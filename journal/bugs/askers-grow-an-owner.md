# Askers of small blocks made an owner grow without a bound

**Found** by a model-made test of the clients. 64 ranks with 50,000 gets of blocks of 8 kB each made the owner grow by 320 MiB.

**Cause.** The owner confirmed every `Ask` at once, and its `Grant` waited in a line with no limit. Two more things grew with the
askers. Each had up to 512 parcels unconfirmed, and a run of publishes sent each up to 8,192 `AskAgain` at once.

**Fix.** Nothing that another rank asks for is sent except in turn, and the lines have bounds.

- An asker has a window for each owner, of 2^18 / ranks asks, and from 256 to 4,608. It counts them in batches of 64. The owner answers
  a batch's end at once if no grant waits for that rank, and otherwise after 64 more grants. The asker watches the owner while a
  batch is open, so a window ends with its session.
- Waiting grants count against `waiting_gets`, since a publish turns parked asks into grants whatever the windows.
- All lines share 32 MiB of what may be unconfirmed. None takes over half of what the others leave, and each has 64 KiB of its own.
- `AskAgain` waits as a number in a set.

**Not chosen,** on paper.

| Option | Why not |
|---|---|
| A window of unanswered asks | Those for keys that are not published would fill it, or need a receipt each |
| Drop asks beyond a budget, and say `AskAgain` | The gets of one key share a bucket, and would all be repeated in each round |
| Leave the asks unread in the subscription | One stopped asker would hold up all, and two ranks that ask each other would wait for ever |
| A window that the owner sets | The first one is needed anyway, and the job's size bounds the sum |

**Measured** on two crowded cores, one run each.

| Askers | Gets each | Block | The owner grew by, MiB |
|---|---|---|---|
| 64 | 20,000 | 8 kB | 30 |
| 511 | 2,000 | 8 kB | 52 |
| 128 | 10,000, before their keys were published | 100 bytes | 78, and 158 before `AskAgain` went in turn |
| 256 | 500 | 16 kB | 78 |

The last row is the 128 fetches that each asker may have joined, which this fix leaves as they were.

**Cost.** Two headers for 64 gets. In a job of 512 ranks one asker has 512 asks open at one owner, where it had up to 4,608
unconfirmed. So on a long path, tiny blocks from a single owner come more slowly there. That was not timed.

**Test.** `AskWindows`, and `tests/faults/store/owner_memory_grows_with_askers.sh`.
