# One line to the keeper

## The problem

Each idle report was a new authenticated connection, so its period grew with the job, and the keeper's patience with it.
A model-made probe of the real `Arbiter` retired a silent host after 9, 16 and 40 s at 512, 4,096 and 16,384 hosts. A rank
also held three more connections, and every request was a number in `Greeting::is_retry`.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Messages | Protocol Buffers would add a shared library to every user's program. cereal trusts the lengths that it reads. Boost.PFR is newer than Debian 12's Boost | Structs that list their fields, and a codec of 130 lines |
| How many connections | The plan was one. But a process that dies with a byte unread resets its connection, and a reset with a refused call is also what a firewall gives | One, and a silent lifeline where no parent tells the keeper of deaths |
| A late answer | Dropping the line after 0.4 s would make every rank dial just when the keeper is slow | The old line races the new one |
| Relays | A joining rank relays on its only thread, and a lasting detour would never try the direct link again | A relayed line serves one request |
| News | Pushing entries would halve the messages of a commit, but a lease is dated by its question | A bare notice, once between two requests, and the rank asks |
| Gaps | A time for each pair is 4.4 GiB with a quarter of 16,384 cut off | Up to eight cumulative bitmaps for each rank |
| Blame | One retirement at a time is at best 117 million steps there | All that have no gap between them go before the next count. A test compares that with the plain rule |

Two things came out wrong at first. A report used to prove that its rank heard the keeper, by its handshake. On a lasting line
one report gets through a one-way cut, and `landfall retire` counted it, so a census now wants a second. And a handshake passes a
link that drops large packets, so a fresh line that gives no answer is followed by one through relays alone.

## Results

`keeper-scale` plays 16,384 hosts over loopback against a real keeper. These are single runs on a host with a load of 15 to 140
on 32 cores, so the times are upper bounds. The crowd is one thread, and is itself busy for most of a change of view.

| Fault | Retired after | Longest decision | Keeper's peak memory |
|---|---|---|---|
| A silent host | 9.8 to 10.0 s | 6 to 24 ms | 22 to 26 MiB |
| A silent quarter | 10.4 s | 25 ms | 81 MiB |
| A quarter that the keeper still hears | 10.8 to 11.2 s | 50 to 81 ms | 99 MiB |

The keeper took 0.26 to 0.44 of a core while idle, and 0.4 to 0.8 with a commit in each second. From the retirement to the next
view it took a whole core, for 4.0 s at first. Half of that was a search for an anchor on each report, and went with
[the anchors](takeover-by-a-majority.md). In virtual time all three sizes have their next view within 10 s.

## Old commits

A commit a second left 600,000 files in a week, and each rank kept them all.

| Option | Verdict |
|---|---|
| A snapshot of `Job` | Not built. It is a second stored format for every field, and a rank that is behind could not be checked against it |
| Overwriting the first file of a run | Not built. A reader in the middle of the run would take the next missing file for the log's end |
| Counting stand-ins, and files for fixed volumes of 1,024 | Chosen. Any index finds its volume by division, so a stale writer's file is overruled |

At first a run that a rank brought back took one index. A model-made review found that this shifts all later entries against
the files that a folder still has, or that an old keeper puts back. Each commit now gets its own index again.

The digest had been a chain over all entries. It now skips a commit that another follows, so two copies agree whichever of
those each has dropped, and nobody needs to agree on when to drop them.

## Not done

- A replacement in a job with views still calls every rank. The keeper knows which holders have reported its entry, and a
  report follows the engine's rejection of the old process. So `Backing` could carry that bitmap, and `RollCall` call only the
  rest. It needs three things first: the report must follow `Ledger::deliver`, the lease's count must learn of newcomers
  without a fence, and the wait for old leases must come in reports.
- An entry that retires a quarter is 256 KiB for each rank. It could travel as a bitmap.
- `Suspicion` still lists each broken pair, which is quadratic after a cut that heals.
