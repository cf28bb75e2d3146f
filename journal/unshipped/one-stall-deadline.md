# One deadline for a stall

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped. Only the two fixes found by hand, the replacement's redial, the model of short bursts and the use of the page table have.

## The problem

The old rule was that waiting is no evidence, and only faults can end a wait. Every state that gives neither
faults nor progress was therefore a hang. Two were found by hand: an idle spare stream hid failed dials, and a
dial that connected and heard nothing passed for a slow peer. Once the simulator could harm single connections,
it failed 334 of 40,000 such schedules even with both of those mended.

## The rule

The default is turned round. A wait has a deadline from its start, and only listed things move it. A state that
nobody thought of now gives an error. docs/design/connections.md has the numbers.

The hard part is that a plain 7.2 s is too short for a healthy peer. A connection takes three round trips, which
is 6 s behind a deep queue and longer among busy threads. So the answers of a handshake have to count. But a path
that drops large packets answers handshakes for ever. These were thought through and not built:

| Option | Why not |
|---|---|
| Count only a step that gets further than any before | A starved peer with one reset must repeat the whole handshake with no credit |
| Scale the deadline by the node's measured slowness | One starved peer would delay the verdict on every other |
| Stop the clock while waiting for an answer that came | A pause of 4.9 s that hides noise is credited too, and on a slow link noise is credited for ever |

What remains is that answers count until attempts keep failing. That needs a count of failures, but no longer
their dates, nor suspicion, nor a dial that reports faults while it goes on.

## What failed on the way

Counts are of simulated schedules. Short turns were combined with every other fault while this was tuned.

| First version | What happened | Now |
|---|---|---|
| A wait in the line for a socket counted as an answer | A dial is in line for a moment after each failure, so the deadline moved on by 7.2 s every 5 s | It is credited with its own length |
| "Busy" restarted the timer if the last failure was old | A peer that woke from a pause to a crowd of calls gained 5 s | It credits at most the back-off |
| A link was overtaken only if this end had redialled | When the peer always redialled first, this end counted nothing | Either end's replacement counts |
| A tile's silence was counted in ticks | With a turn every 0.6 s, the second dial came after 7.4 s. The old rule hid that, since it had no deadline | It is timed |
| Three failures, one of them late, gave 6.6 s | 11 false losses in 40,000, all starved, most of them the sender counting retries | Slow attempts get 9.3 s: 3 in 40,000 |
| Slow attempts needed five failures | Errors after up to 15 s, and 6 false losses | As above |
| Any acknowledgement was progress | A refused sender's probe gets through on each repair, so a path that passes only the start of a connection never failed | Frames about room do not count just after a failure |
| A loss notice went only by the overlay | Where health connections carry only their handshake, the far end stayed sure of its peer and never heard | The handshake carries an overdue notice, and the author tries another neighbour |
| A silence of 4.2 s after a failure counted as another | No effect on the seed that it was meant for | Dropped |

| Schedules that break a rule | Before | After |
|---|---|---|
| Faults of single connections, with short turns | 334 of 40,000 | 11 of 3,000 |
| The same without short turns | | 37 of 25,000, while frames about room still counted |
| Ordinary, with short turns | 29 of 40,000 | 4 of 20,000 |

The simulator's threads changed between the two columns, so they are not the same schedules.

## What is left

- A hiccup on the control link and then a fault of the tile are two waits, and the error comes 10 to 13 s after
  the post. The tile's timer could inherit the start of the first. But the receiver often knows nothing of that
  one, so the announcement would have to carry its age.
- With a turn every 0.8 s, an attempt after a hiccup of 5 s ends at 7.4 to 9.8 s. No rule can both wait for that
  and report a lasting fault in the simulator's 8 s.
- A rival that overtakes a silent handshake is closed with it. Keeping it would save a slow peer one turn.

## Starved ranks

Ranks of 32 busy threads had been seen to lose 2 to 8 of 64 on six cores. That did not reproduce here, even on the
old rule: not with one burst of 64 ranks on six cores, nor with changing pairs, nor with 32 ranks on two cores.
`HeavyDenseStart.AmongBusyThreadsLosesNobody` keeps the last, as a guard for the new rule only.

The dense start of 256 ranks on two cores did show it, on a loaded machine. Each row adds to the one before, and is
one to three runs beside the last release, which took 27 to 33 s and passed unless its cores were shared.

| Version | Result |
|---|---|
| The new data path with the old rule | 48 s, and peers lost by overtaking |
| The new rule | Many lost after 7.2 s of silence |
| Silence does not count while the measured slowness is over 0.2 s | Still lost. A rank that gets no answers gets no samples either |
| That state lasts 15 s | 63 to 72 s, and a few lost by overtaking after 19 to 44 s |
| A second connection then waits 5 s | 74 to 81 s, and fewer lost. The cause of the time was mine: one `getsockopt` for each dial and tick |
| It is asked only until the knock is acknowledged | 30 s, and two or three lost by tiles, whose timer did not know of the state |
| Tiles know of it too, on a later data path and a saturated machine | 58 s, and a few lost by a slow series of overtakings |
| Such a series takes 90 s | 81 s, and one lost after 34.6 s |
| Failures that load explains stay forgiven when the load ends | Nobody lost in two runs, but both failed: a message took over the test's 60 s |

A run ends at its first failure, so these times are lower bounds. Why some pairs stand still for so long is not known.
The cores are full, nearly all with the control and health threads' ticks and turns. Handshakes are served inside a
turn and links in steps, which may be why the first overtake the second.

A starved rank with 40 sockets and 127 awaited paths found a cut link after 13 s. Each step by itself, on one
large schedule whose limit is 9.7 s:

| Change | The error came at |
|---|---|
| None | 14.1 s |
| Every other dial goes to a rank whose last one failed | 11.2 s |
| Eight sockets for probes instead of two, and one that has connected gives its socket up in the same turn | 11.7 s, now by a probe. A round takes 6.5 s |
| Untried paths go in rank order from the prober on | In time. The worst case is half a round, so this is better and not sure |

## Old incarnations

The schedules in which a rank took a message from an old process all had a relay that swallowed the replacement's
one call. It was taken for a gap in the checker, but it was real: `join` gave a silent call 3 s, and returns after
4. It now calls again after 1 s. The checker is unchanged.

The shorter wait of a rank that runs in bursts stays, since without it such a rank completes nothing while any
third rank is dead. `lease.pml` has it under `SHORT_BURSTS`. With the relay too, one scenario took 8.9 million states
and two minutes, so the relay is silent there.

## Crashes

Only ranks with a connection to a crashed one knew at once. Refusals alone cannot be evidence, since a firewall
sends them too, and dialling every awaited rank often would be a storm. So a bit in the heartbeat says "it refuses
my dials", and stands in for the broken connection. Each rank sets the bit only on its own four refusals, so a false
report dies after one hop.

## Which pages are resident

`mincore` calls every page of a file resident unless the caller may write it. /proc/self/pagemap tells the truth.
For 64 pages, `mincore` took 0.6 us, a read of a kept descriptor 1.8 us, and opening it each time 5.8 us. So the
node keeps one.

To hold the address-space lock in a test, a read through /proc/self/mem of a FUSE page was not enough on Linux 7.3.
Mapping a FUSE file for direct I/O while one of its pages is being read is.
