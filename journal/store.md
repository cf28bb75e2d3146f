# A store of blocks that relay themselves

The first design was built before this entry was written, and its notes were lost. So its reasons are
read from the code, and its constants were measured afterwards. The account of the review, which was model-made, is first-hand.

## The problem

A runtime had to post a send for each consumer. A small one needed 118 lines for fetching, and its fetch
from an owner with busy workers took 491 ms. One tile for 15 ranks took 2.06 s, where a multicast took
0.32, but that needed the set in advance. Its trees were fixed and ran on workers, so one slow receiver
held up the others eightfold ([multicast.md](multicast.md)).

## The shape

| Choice | Instead of | Why |
|---|---|---|
| The owner answers every get, even of a cached block | Leases or invalidation | A reused key or a new process can never give old bytes, and there is no second fence to get right. It costs a round trip |
| The owner directs every chunk | Ranks that tell each other what they hold | It knows the rarest chunk exactly, and has the checksums. It costs two small messages for each chunk and rank |
| A window of chunks, clocked by arrivals | A tree, or measured rates | Late and slow ranks need no special case |
| Plain sends and receives, stepped on the control thread | New frames | The five promises carry over, and no worker is needed |
| Multicast on the same relays | Its own trees | The logic is written once |

## Each rule by itself

One rule was changed at a time. *Tile* is the slowest of 31 gets of 16 MiB at 100 Mbit/s over one transfer's
time, in three rounds. *Graph* is `popular-tiles` with tiles of up to 32 MiB on 8 ranks at 1 Gbit/s, in seconds,
over a bound of 1.44, in three runs. The host was busy, but the links were the limit.

| Variant | Tile | Graph |
|---|---|---|
| **As shipped** | 1.40 to 1.42 | 1.51 to 1.57 |
| A window of 1 chunk, not 3 | 1.51 to 1.53 | 1.57 to 1.61 |
| Of 2 | 1.37 to 1.39 | 1.52 to 1.53 |
| Of 6 | 1.46 to 1.51 | 1.52 to 1.55 |
| Neighbours 1, 2, 4, ... places away, not 1, 3, 9, ... | 1.41 to 1.46 | 1.52 to 1.54 |
| Only the next on each side | 1.69 to 1.74 | 1.51 to 1.56 |
| The first chunk, not the rarest | 1.94 to 2.53 | 1.51 to 1.53 |
| The owner repeats chunks even while it has other blocks to send | 1.42 to 1.43 | 1.59 to 1.63 |

Rarest first matters most. A window of 2 is 2% better here, where a chunk takes 20 ms. The third covers
the round trip to the owner on fast links, which was not timed, so it stayed.

## The graphs

A hub's tiles go through the store only if it sends over 1.5 times the mean and its link matters beside
the graph's other limits. Relays only move load to the consumers' links, so they cannot help where all
links are equally busy. Of the 12 benchmark graphs, and the 15 patterns on 8 ranks, only `popular-tiles`
has such a block. So the others run the same code as before.

The peers pass whole tiles down a chain or a binomial tree, in which each tile has other inner ranks.
[The guide](../journal/figures-before-0.6.md#the-store) has the figures.

## What a model-made review found

| Finding | Change |
|---|---|
| A relay that stopped in the middle of a chunk held its receiver for 8 s, until it was lost | The receiver abandons the chunk. With a peer timeout of 1,000 s, the others now finish 0.6 to 1.0 s after the stop. Without it they hung in two runs of four |
| A `get_all` stopped watching an owner once it had that block. It could hand the block over long after that owner was replaced | The end of any owner's session fails it |
| That fix rested on a guard's failure, which can wait behind a deep queue. Meanwhile a message from another owner completed the get | A get from several owners looks at their sessions as it completes |
| A multicast hung for ever if all the other ranks had left before its last step got a worker. That step was skipped, so the relays kept the buffer. It showed once in some 100 runs of a test | The step always runs, and an operation that skips a post fails at once |
| A get of a key that nobody publishes waited in silence | The log explains it after `warn_after` |
| A working set of ten times a cache of 256 MiB took 1.24 times the cap | The pool kept an eighth in spare pages, and now keeps a 64th: 1.13. With 1 GiB it is 1.05. The rest is partly used huge pages and the pool's least reserve of 8 MiB |
| `landfall chaos` never used a store | It does, and checks each get against its publish |
| Nothing showed that the store's simulation could fail | Eleven planted bugs. Ten are caught within 18 seeds, and one at the 124th of the heavy run |

Three ways to leave a stalled relay were weighed. A matched receive could not be cancelled, and it borrows
its part of the block.

- Receive relayed chunks into scratch memory, so that any can be forgotten. That adds a copy to every
  relayed byte for a rare fault, and breaks the cap for small blocks.
- Move the block to fresh memory and leave the old to the stalled receive. A multicast's buffer cannot move.
- **Fail the receive in the transport.** The movers could already let go of a tile, for a revocation.

A fixed limit on a chunk's time would drop every relay on a slow network, so the limit is eight times the
download's own interval. Any arriving chunk excuses the wait, since a block of low priority rightly waits
for the others. So a rank that kept fetching other blocks still waited for a stopped relay's loss. It now
probes a relay whose chunk is late, and the owner probes the ranks of a block that stands still. A busy
rank confirms a record at once, and a stopped one does not. [hub-graphs.md](hub-graphs.md) has the later work on speed.

## A small get

A get took 1.15 times a request and its reply, although it needs one thread fewer. A trace of wake-ups showed
two more at the asker: one for the control thread to send the ask, and one to unpin the block before.

| Change | Over a request and its reply |
|---|---|
| Neither | 1.15 to 1.16, on a quiet host |
| The caller sends the ask, and the step that starts the get waits for the answer's turn | 1.06 to 1.16. The unpin still woke the thread, so the send was seldom the caller's |
| A small block's unpin waits for the next turn too, unless a get needs room | 0.85 to 1.01, on a busy hypervisor |

## Memory

Small pinned blocks between tiles of growing size held a huge page each: 1.8 times the cap. Pools by size
would only have moved that to a cache that changes from small blocks to large. So beyond the cap and a
sixteenth, the pool splits huge pages and gives back their free parts. The benchmark went from 1.13 to 1.07.

## Depth

A million gets of a stopped owner failed in one step of 10 s, and a third rank lost this one meanwhile. Now a loss
is only noted, and a sweep fails 1,000 a turn. The rest was a `Forget` to the lost rank, a wake-up and a random look-up
for each get. With the first gone, 524,288 still took 9 s on a crowded host, and 5 s without the wake-ups. So the limit is half that.
The store's own posts are no longer refused at the process's limit, which revoked the channel.

## Left as it is

- The asks of a lost rank stay at the owner until their keys are published. They count against `waiting_gets`.
- An owner's replies are sends, which no budget covers. Its askers' limits of gets bound them.
