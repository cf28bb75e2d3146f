# Five late or misplaced errors under the job's own load

All figures are from one shared virtual machine, under other load.

## Posts starved by long turns

32 ranks on four cores, 5,000 transfers in flight each, one rank stopped: every rank had `lost` after 7.8 to 8.2 s,
but 630 of 12,383 errors took over 10 s, the slowest 24.9 s. They were posts that the two busiest ranks had not
run yet. A turn gave posts 1 ms of wall time, and on a crowded core one pre-emption used that up after four posts,
while the turn's reads and writes had no such limit.

| Option | Verdict |
|---|---|
| Fail a post to a lost peer on the posting thread | It would overtake older posts on its tag, and does nothing for those made before the verdict |
| A least number of posts in each turn | Some posts, such as `inspect`, cost a thousand times more than others |
| Leftover posts get as long as the rest of the turn took | Built. The slowest error took 8.4 and 8.6 s in two runs |

## Errors after `readmitted`

`readmit` waited until every old operation had been *told* to fail. One whose buffer was with the movers completes
only when they let go, which can be many turns later. It now waits until the peer has no pending operation. None of
20 readmissions under 50,000 blocks then had a leftover.

## Ten million pending operations

Failing them took longer than the 2.3 s that a verdict leaves. The limit is now 2^20, twenty times the depth that
the library is built for. The cost is that a program with more gets `no_room`.

## A cancel among many sets of sources

A cancel looked at every set on its tag for each rank that it reached, in one turn. With 50,000 sets one took up to
1.5 s, and cancelling all of them newest first took minutes.

- Sets are now also sorted by their newest receive, so a cancel sees only those with a later one.
- An index by rank is built for the one cancel. A permanent one would cost each post an entry for each source.
- The cancel spreads over turns. Until it ends, nobody knows which receive a message on that tag should get.
  Deciding that lazily in the matcher would have taxed every match. So such a message is refused, with the
  mechanism of a full budget, and sent again afterwards.

On 512 ranks, cancelling 50,000 such receives takes 73 ms newest first and 97 ms oldest first. The longest turn is 2 ms.

## A record that is always damaged

After each repair, a more urgent record went first, arrived, and counted as progress. Now the oldest lost message
goes first. The stream is ordered, so nothing can arrive before it, and the rule for progress needed no change.
