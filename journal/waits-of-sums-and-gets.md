# What sums, gets and multicasts waited for

Model-made probes found six waits in the store and the collectives. All figures here are from four cores of a crowded
host, so only the ratios within a run and the times on slow shaped links mean much. *Before* is b12d0ef8, or the probe's
first report on 3628c505. Each fix has a test that counts, and each such test failed with its fix taken out. The one for
tiles of 1 KiB came later, and was not tried so.

## A dot product behind records

An allreduce of 8 bytes took 173 ms beside 5,000 pending records each way at 1 Gbit/s, since it had the priority 0. With
2^30 it takes 1.3 to 1.6 ms, as urgent sends of the same bytes do. Beside blocks of 64 KiB it takes 2.8, against their 2.1.

| Choice | Verdict |
|---|---|
| `PostOptions` for the four group operations | A label alone would have brought back the priority 0. They have a struct whose priority may be empty |
| An options argument in C | It breaks three released functions, or doubles them. Members post in one order anyway, so the group has a setter |
| A high default only for small arrays | The fear was that a large sum would hold up urgent records. It does not add to their wait: beside 64 MiB at 1 Gbit/s, a record of priority 9 took 7.4 to 10.5 ms before and 7.4 to 8.6 after. A sum has only four segments under way |
| A high default for `reduce` and multicasts | Thousands of them may be pending, and would pass the program's urgent records. Only their handshakes, and tiles of up to 1 KiB, go first |

## A send behind a get

1 MiB took 279 ms behind a get or multicast of 256 MiB, whose 32 chunks each ranked as 1 MiB. A chunk now has its block's
size class at both ends: 16 and 17 ms, against 20 behind a send. Fewer chunks had given 42 ms, but a long path needs them.

## Small gets

The floor is a request and a reply for each block: 2 to 4 us here, of which the two control threads spend most.

| 8,192 gets of 4 KiB on loopback, each step on top of the last | Over requests and replies |
|---|---|
| Before | 3.7 to 5.4 |
| Parcels of messages, one allocation for a step where there were five, and no line or sharing for a block that came with its grant | 2.2 to 3.4 |
| One wake-up of the workers for a turn's completions, and tables in the order of arrival | 1.7 to 2.1 |
| Three allocations and two look-ups fewer | 1.5 to 1.9, within the noise of the last |

Blocks of 8 KiB missed the grant by a header, and went from 9.3 to about 2. On shaped links of 2 Gbit/s the ratio is 1.0
to 1.1 at a round trip of 2 ms, and 1.2 to 1.3 at 10 ms, where the window of 2.25 MiB is the limit. A lone get still takes
no longer than a request and its reply.

Two guesses were wrong. A hash table for the cache was its slowest part, since editions come in order and a B-tree then
misses no cache line. Parcels of 16 to 64 KiB, with several blocks in each, gave 2.0 to 3.2: such messages are pulled, and
the movers' wake-ups cost more than the messages saved.

The aim of 1.3 is missed on loopback. What is left is flat. A fifth of the asker's control thread is `malloc`, much of it
for the subscription's 4 KiB, which is then copied into the cache. Taking that buffer as the cached block would save both,
but needs it aligned and charged to the cache. Blocks of 16 and 64 KiB still take a second round trip, and 1.8 to 2.5.

## Idle channels

Each channel kept its service, 3.5 KB, and each new one walked them all. Ending a service with its last user would start
a thread for each multicast, and leave the last messages about a block unanswered. A timer would keep as many as a
program makes in that time. So each new service visits three old ones, beyond 64, and ends those unused since the last
visit. From the 2,000th channel to the 20,000th, the heap stays at 10.5 MB and a step at 290 to 410 us. It had grown to
80 MB and 2,400 us.

## Ranks dealt to hosts in turn

| 8 MiB on 16 ranks and four hosts at 500 Mbit/s | In blocks | Dealt, before | Dealt, now |
|---|---|---|---|
| Integers | 0.23 s | 0.90 | 0.27 |
| Floats | 0.23 s | 0.88 | 0.55 |

The opening exchange of a sliced operation now gathers the members' sites. Each rank's own roster would have needed no
message, but a replacement's may differ from the founders'. Waiting for the sites would add a small sum's time to each
operation, so the first four segments go up in rank order. Sums of 128 KiB to 4 MiB on one host took as long as before.

Floats are at their floor. The promise is the same bits for the same members, wherever they run. So four consecutive
ranks, on four hosts, must be added first, and three of every four arrays cross a link. That is 3.75 arrays for each host
with the way down, against 1.5 in blocks. Regrouping would let a job that resumes on other hosts change its answer.

## Racks

A multicast of 8 MiB to two racks of eight took 2.3 to 3.9 times as long as a chain, and crossed the uplink up to four
times. With racks named it crosses 1.0 times, and takes 1.53 to 1.64, which is about what it takes with no scarce link.

The rest is the time until all relays are busy. [Chunks of 128 KiB](patches/finer-multicast-chunks.patch) gave 1.47 to
1.51, and gained 12 to 19% on eight ranks at 1 Gbit/s. At 10 Gbit/s they took 0.75 to 1.52 times as long in five pairs of
runs, and longer in three. They wait for a quiet host to decide.

## Busy workers

A sum of 25 MiB on four ranks at 2 Gbit/s took 0.20 to 0.21 s with every worker in tasks of 4 s, and 0.18 to 0.26 with
free ones. With the program's own function in `AtOnce` it took 0.18 to 0.20, and a save 0.15 to 0.19. Nothing had to change.
