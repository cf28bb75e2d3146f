# Grouping by senders

## The problem

On 8 virtual machines of 2 cores, the seismic graph took 1.45 times what bare TCP allows, and its hub was never idle. A profile of the hub gave 47% to the tasks, about 10% to Landfall's threads, and 37% to the
network's tunnel and its interrupts. The hub already read and wrote in groups, 0.84 ms apart. But its neighbours are idle for half of the time, so they sent each record by itself.

## Options

Seconds for `seismic-8x4`, as medians of three to five alternating runs. The machines drifted, so each row has its own baseline. [The switches](patches/grouping-trials.patch) of the first six rows are kept.

| | Without | With | |
|---|---|---|---|
| The hub pauses for up to 2 ms; 4 ms | 15.1 | 14.0; 12.6 | A message that has arrived must be read within 1 ms |
| The hub pauses even with no backlog | 15.1 | 14.7 | |
| The other ranks always pause for 1 ms | 15.1 | 13.3 | An idle rank must read at once |
| All ranks pause, the hub for 2 ms | 13.6 | 11.6 | Both of those |
| Every record for the hub is held for 1 ms | 15.0 | 12.3 | A chain would pay at each hop |
| Every record for anyone is | 15.0 | 12.5 | |
| The hub says that it has a backlog, and records with patient confirmations are held | 13.3 | 14.3 | Few of these records are patient |
| **It says so, and a record is held if one before it is unconfirmed** | 13.3 | **11.8** | Kept. It won 5 rounds of 5 |
| That, with all confirmations held too; with every send patient | 13.3 | 11.9; 11.7 | No further gain |

I had expected the gain at the hub's end, from longer pauses. Most of it can be had at the senders', with no promise touched. The hub's packets fell by only a tenth, but its switches fell by a fifth and its tunnel's CPU by 15%.

## The rule

A rank whose pauses last 0.5 ms or more says so in its acknowledgements. A peer whose round trip is over 0.2 ms then holds records for up to 1 ms or 48 KiB, in the way that it holds confirmations. It holds none if nothing
is unconfirmed, if it has a long backlog itself, or if the record has the top priority or belongs to a collective that waits. A path on one quiet host is shorter, so nothing changes there. `HeldRecords` tests it.

With the peers' flag forced on, 3,600 random schedules of six kinds kept every promise. The schedules in the repository never set it.

## What it gains, by itself

| | Without | With | Rounds won |
|---|---|---|---|
| A fresh set of 8 machines of 2 cores, s | 14.7, 14.2, 12.8, 14.1, 13.7 | 13.1, 12.5, 11.0, 11.8, 11.7 | 5 of 5 |
| 8 machines on which the hub has cores to spare, s | 4.31 | 4.36 | 4 of 9 |
| [500 machines](where-the-time-goes-after-0.6.md), against 0.6, single runs | 54.4 | 57.5, 53.7 | |

**On 500 machines it gains nothing.** The slowest hub had as many packets as before, although its neighbours slept a third more often, so they did hold. Those machines had other processors, and each neighbour sent 1.3 records a
millisecond, against 1.7. That may be too few for groups of 1 ms, but it was not traced.

**What it costs.** Such a record may wait 1 ms longer, and the median wait rose by 0.1 ms. Its poster no longer writes it, so the sender's control thread wakes more often.
