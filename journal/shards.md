# Shards

## The problem

On a rank of 24 cores with 16 peers, one thread did 6.4 us of serial work for each record in and out, and tasks of 150 us
took twice as long as their work ([fat-rank.md](fat-rank.md)). [docs/design/shards.md](../docs/design/shards.md) describes
the result.

## By peer or by tag

A model-made trial had run separate nodes as shards: four by tag gave 210,000 and 398,000 records a second at 150 and
50 us, and four or eight by peer gave 203,000 and 491,000. It proposed shards by tag. Only shards by peer were built.

| | By tag | By peer |
|---|---|---|
| One tag from many peers, as in PaRSEC and HPX | One thread | Spreads |
| Many tags to one peer | Spreads | One thread, and bundles |
| Connections to a busy peer | One for each shard | One |
| Wire format, and ranks of different sizes | The job must agree on a number, and a small rank keeps as many streams | Nothing changes |
| Sessions, repair, farewells and stalls | Each is judged over several streams | Unchanged |
| Receives from several sources | Unchanged | Span shards |
| Subscriptions | A range spans shards | Each spans shards |
| Can be turned on and off under load | Only by agreement | Yes |

The last row decided it. A choice that is local can follow the load, so a large rank whose solver waits for each hop keeps
its express lanes and hand-offs. Shards by tag and peer at once would need all the work of both columns.

## Separate engines, or one that is lent

The trial's design had shard 0 command the others and count their answers, for each loss, revocation, drain and close.
Each of those would have become a small distributed protocol. Instead there is one engine, whose tables are cut by peer.
Anything rare stops all shards and runs the old code, so each promise holds for the old reason. The price is that frequent
work of the node's does not scale: receives from several sources, cancels, supplied buffers, gets and refusals.

A third way was to keep one matcher, and move only reads, writes and copies to other threads. It was not built: the
profile leaves 2.8 us of the 6.4 serial, which is a limit of 350,000 records a second on any number of cores.

## Keeping posts in order

| Way | Verdict |
|---|---|
| A number from one counter in each post | A contended line for every post |
| A fence in each shard's mailbox for each command | It allocates, and concurrent commands can leave their fences in different orders |
| All posts go to the node until its commands have run | Under a steady flow that moment may never come |
| All posts go to the node until its commands have been *collected* | Chosen. The window is a few loads long |

## What the tests found

- With the number forced, `Flood.OfEagerMessagesInOrder` grew by 84 MB on a budget of 64. A shard had filled the budget
  from its own arena of the allocator, and the control thread then filled it again from another. So the engine merges when
  early messages take over 1/16 of the budget.
- Waking every shard after each turn of the node made `DenseStart.OnTwoCoresLosesNobody` lose peers, with three shards
  forced on each of its ranks. Now only those with work are woken.

## A second look

These model-made trials used a build that split, merged and dealt out the slices at random between
turns, and slept around some pushes into a slice's box ([the patch](patches/shards-at-random.patch)).
Forcing the number of shards never merges a healthy engine, so it had missed
[a send that passed another](bugs/shards-01-send-passed-a-stray.md). After that fix, seven recorded runs of
`landfall chaos` under faults broke no rule. TSan reported no race in 1,600 tests of such a build.

The simulator failed 62 of 70,000 schedules with shards and 50 of the same without, over the ordinary
kind, flows and bundles. All were late errors, stalls, lost peers or the first case below.

| Seed | What it is |
|---|---|
| 20124, `no_hang` | No hang. A window of 256 bytes moves 20 kB a second, and the checker waits 20 s for a completion |
| 21964 of flows, `error_deadline` | A dead link, and its only relay loses data too. The error took 8.9 s |
| 22569 of bundles, `healthy_pair` | Two outages with 1.4 s between them, in which one direction's tiles did not resume |
| 103991 with shards, `healthy_pair` | A rank closes 0.1 ms after a replacement has joined, and does not tell it |
