# One rule for leaving with copies

The handover of checkpoints in memory had grown a case at a time, and each model-made test found
another hole. Nearly all had one cause: it reasoned about the *ranks of a view*, while copies are held
by *processes*, which come and go between views.

**The rule.** From the moment that a process begins to leave, nobody counts on one of its images until
it has given that image to processes that stay, on two hosts. Only a process's own answer shows that
it stays. [The design](../docs/internals/checkpoints.md#leaving-before-finish) has the steps.

**What went.** The choice `sheltered`, the receive that watched each leaver, `give_up`, the final and
the provisional leave, the second round, the list of what had been offered, and the heir's wait for
images on their way. What came is the call with no session, and pieces in place of whole images. So
the code is longer than before.

| To reach a process with no session | Result |
|---|---|
| The leaver readmits it | [Failed](patches/leaver-readmits.patch): a session needs both ends |
| The other end readmits a leaver by itself | Not built. The program's own messages would flow again after a gap of which it has not heard |
| The leaver waits for the next view | Not built. `close` would wait for the others' programs |
| Calls only | Not built. They know cards and one relay, but no call back or chain, so some healthy jobs would lose |
| The session while it lasts, and else calls | Shipped. Both carry the same questions |

**The test.** `ARandomHistory` runs real nodes through random closes, exits, kills of a host, restarts,
outages, views, saves and restores. The code before this rule fails 3 of its 12 histories.

It has no shortage of room and no slow or silent link, so it missed [six later finds](finds/heirs.md).

It also showed a wait that is no loss. A replacement whose only informant closes before it has heard of
the old revocations holds its deliveries back for 7.7 s.

**A first version was slow on crowded cores.** When the lowest member answered late, every leaver
greeted every other. A leaver's refusal now says whom it knows to be leaving. These are the slowest
`close` on 4 shared cores over loopback, from one run each. Two partners that leave together now
send the same pieces to the same heirs, which saves room and costs time.

| Who closes | Before | First version | Now |
|---|---|---|---|
| All of 256 ranks, with 1 MB each | 2.5 s | 10.9 s | 1.7 s |
| 127 of 128, while rank 0 is stopped | 10.7 s | 7.4 s | 6.6 s |
| One of 32, while 16 are stopped | 7.5 s | 6.4 s | 6.3 s |
| Two of 4, with 200 MB each | 2.5 s | 3.0 s | 4.4 s |
| Two of 4, with 2 MB each at 8 Mbit/s | 10.9 s | 9.2 s | 15.1 s |
| Two of 4, 3 s before a long outage ends | Lost | 4.3 s | 5.2 s |

**Cost.** A healthy job pays one lock in each save. A leaver's images are copied once more at each end,
at most 2 MiB in one step of the heir's control thread, and each piece takes a round trip. A leaver
that lacks a second host now waits up to `peer_timeout` for a lost rank that is not retired, where it
used to go at once.
