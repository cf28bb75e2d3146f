# Shards

## The problem

On a rank of 24 cores with 16 peers, one thread did 6.4 us of serial work for each record in and out, and tasks of 150 us
took twice as long as their work ([fat-rank.md](fat-rank.md)). [docs/design/shards.md](../docs/internals/shards.md) describes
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

## What it gains

Thousands of records a second each way in `landfall bench fat`, on 24 cores with six shards. Medians and ranges of three
alternating runs of one build on 32 cores of AMD EPYC, with `LANDFALL_SHARDS=1` for the first column. The floors and
the best peers are from [fat-rank.md](fat-rank.md), on another day's host.

| Case | No shards | Shards | p99 in ms, without and with | Cores outside tasks | Best peer | Floor | Target |
|---|---|---|---|---|---|---|---|
| `150us` | 142 (138 to 164) | 210 (207 to 216) | 176, 79 | 3.0, 3.4 | 176 | 227 | 225 on under 3 cores |
| `50us` | 173 (160 to 180) | 474 (470 to 481) | 156, 32 | 2.9, 7.1 | 324 | 642 | 560 |
| `64-peers` | 110 (106 to 113) | 208 (207 to 208) | 418, 24 | 3.1, 4.1 | 164 | 228 | 200 |
| `32k` | 38 (38 to 39) | 91 (84 to 96) | 172, 59 | 3.2, 4.3 | 88 | 110 | |
| `one-tag` | 153 (153 to 160) | 176 (168 to 178) | 196, 107 | 3.1, 3.6 | 148 | 236 | |
| `tiles`, at 15 to 22 Gbit/s | 133 (123 to 139) | 146 (121 to 167) | 209, 189 | 5.3, 5.4 | 118 | 200 | 195 |
| `300us` | 114 (109 to 114) | 114 (112 to 114) | 93, 1.5 | 1.8, 2.5 | 97 | 121 | |

`cg-2x16` took 1.65 s (1.64 to 1.70) without and 1.65 (1.61 to 1.79) with. `rate` from three senders had 0.99 million
messages a second (0.95 to 1.01) and 1.05 (1.02 to 1.08). These rows were run only before the last change below:

| Case | No shards | Shards |
|---|---|---|
| `2-peers` | 157 (148 to 170) | 201 (194 to 206) |
| `one-tag-one-peer`, which never splits | 90 (85 to 109) | 113 (96 to 116) |
| `blocks` | 19 (17 to 20) | 23 (20 to 26) |
| `star-fat`, over its bound | 2.46 (2.45 to 2.79) | 1.40 (1.34 to 1.40) |
| `star-50us-fat`, over its bound | 7.2 (5.8 to 7.3) | 2.5 (2.3 to 2.6) |

**The first rule for splitting often failed just when it was needed.** It waited for a turn that left no post waiting, and
an overloaded node hardly has one. `150us` gave 172 (134 to 202), `50us` 434 (185 to 452), and `64-peers` never split, at
106. A busy test host had hidden that, since its workers kept losing their cores. Now the engine splits first, and then
works off its posts.

What stands between this and the targets:

- At 50 us the shards use 3.6 cores, and the workers spend 3.5 more outside their tasks. With Zipf popularity the busiest
  of 16 peers has 30% of the traffic, so its shard is probably full. Only shards by tag as well could divide it.
- In `one-tag`, the shards' common lock had 24% of their samples on a busy host, with three acquisitions for each
  message. There are now two, and shorter. That change was not measured by itself. Room that each shard leases
  from a subscription would remove both.
- `tiles` gains nothing certain, and has not been profiled. Bundles that are under way delay a split, and each of the
  movers' notices for the node recalls the shards.

Bundles stay, since one peer is served by one thread. What the slices cost a rank without shards was not measured alone.

## What the tests found

- With the number forced, `Flood.OfEagerMessagesInOrder` grew by 84 MB on a budget of 64. A shard had filled the budget
  from its own arena of the allocator, and the control thread then filled it again from another. So the engine merges when
  early messages take over 1/16 of the budget.
- With three shards forced on each of its ranks, `DenseStart.OnTwoCoresLosesNobody` loses peers. My guess was that every
  turn of the node woke every shard. Now only those with work are woken, and it still failed, on a host that was itself
  overloaded. [The shards never got a turn.](bugs/shards-02-recalled-before-each-turn.md)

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
