# Bounded turns, replies and waits in messaging

## The problem

One thread runs all of a node's messaging, so whatever it does at length, every record waits for.
`tests/cluster/depth_test.cpp` measures its longest turn in CPU time. With 200,000 operations pending
on 8 ranks, 0.1.0's messaging took:

| Event | Longest turn, ms | Why |
|---|---|---|
| A peer cancels its sends, newest first | 1,667 | Each cancel searched the tag's arrivals |
| 100 calls of `inspect` | 576 | Each counted every operation |
| Subscribing, or receiving from any rank, with senders refused | 409, 339 | A frame for each post and sender, and a walk over all subscriptions |
| Cancelling receives, losing a peer, closing, revoking | 241, 141, 91, 75 | All failed in one turn |
| Receives from a set, beside an outsider's messages | Unfinished after 60 s | Each post and each message searched the tag |

## Endings take effect at once, and fail operations later

Marking 500,000 operations is itself too slow for a turn. So nothing is marked. Whether an operation
is doomed follows from state that changes in constant time: the peer's state, the revoked channels, a
range of cancelled posts, the first withdrawn arrival. Matching and completion look at that state, and
a task in `Backlog` then fails the operations, oldest first, about 1,000 a turn.

A session cannot begin while the last one's operations remain, so `readmit` waits for them. The
alternative, a session number in every key, would have cost the fast path for a rare event.

Running only part of the mailbox in a turn had two consequences. A message must not go to a
subscription while an earlier receive is still in the mailbox, so each arrival notes how many posts
were ahead of it. The simulator found the other, in 10 seeds of 20,000: a send posted to a lost peer
ran after its readmission, and succeeded. Posts that were waiting when a session began now fail.

## Sets of sources

Equal sets are kept once, and a tag has one queue for each. A new receive walks the tag's arrivals for
at most as many steps as it has sources, and then asks each source. A message walks the tag's sets,
oldest first, and the tag remembers how far each sender got. That walk is the one cost left that grows:
a turn of 7 to 12 ms, once, for a sender that 130,000 distinct sets on one tag leave out. An index from each
member to its sets would remove it, at 24 bytes a member: 12 KB for each collective's set at 512 ranks.

## Wants

| Design, on paper | Why not |
|---|---|
| A ring of recent wants, and a new round of probes for a sender that falls off it | A program that keeps more receives ahead than the ring holds pays a whole round for each ringful |
| Only rounds of probes | One receive costs as much as all waiting tags |

A want is now an entry that its receives own, and each refused sender has a place in their order. It is
told as fast as it acknowledges. Once it is further behind than it has tags, a round of probes is
cheaper, and it gets that.

## Replies

A receiver keeps each confirmation and want until it is acknowledged, and the acknowledgement queues
behind all that the sender has written. Dropping replies would need rounds of probes again. So the
sender has a window, of 256 to 4,096 messages and probes, from the share that the receiver already
advertises. It also bounds what a refusal takes back.

## Starvation

Strict priority held a record back for as long as more urgent ones kept coming. One pick in 16 now goes
to the oldest ready tag, and one to the oldest parked tag.

A sender that was never refused could keep a subscription's early arrivals from running out, and
refused senders were asked only when they had. Holding one message outside the budget would have
broken the bound, so `Reservation` keeps the next room for one refused sender at a time.

## What it costs

Instructions for a send and its receive, to the same rank, under callgrind:

| | Before | First version | Now |
|---|---|---|---|
| 200 at a time, many tags | 5,229 | 5,750 | 5,149 |
| 200 at a time, one tag | 4,687 | 5,186 | 4,922 |
| From any rank | 5,602 | 6,125 | 5,463 |
| Early arrivals | 7,735 | 8,213 | 7,606 |
| A subscription | 4,709 | 5,073 | 4,811 |
| One at a time | 7,091 | 7,990 | 7,602 |

Hashing once for each new table entry, and keeping priority 0 out of the sorted set, paid for most of
it. A revocation still had turns of 13 to 17 ms, which went away with glibc's fast bins turned off: they
put off merging small freed blocks. Table entries are now just too large for those bins.
