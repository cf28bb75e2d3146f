# Chains of relays, and searches that add no load

The reasoning here is model-made. Times of real processes are from a crowded machine.

## Why one relay was not enough

| Problem | How it showed |
|---|---|
| Two hosts that have lost different cards | Relays dialled only advertised addresses |
| A network that sets up each pair's path at its first packet, which can take seconds | By reasoning, from the notes on the cluster of 512. A relay's two legs are as new as the direct path, so no relay is quicker, and a search opens up to 128 more such paths |

| Option | Why or why not |
|---|---|
| Relays try each of the callee's addresses | Cures only the first |
| The caller finds a whole path and names it | Every connection would take the path that its trial took. But nobody knows more than one hop of the heartbeats' way |
| Each relay goes to the neighbour nearest in rank | Short and stable, but it circles when the last link is the dead one |
| **Each relay goes to the rank that brought it the newest proof** | Notices already travel so. Proofs get newer along the way, so there is no loop, and there is a way whenever the peer is heard |

The chain is the quickest way of a heartbeat and not the shortest: 8 hops on average among 200 simulated ranks. So one relay is
tried beside it, and replaces it when it passes. With paths that take up to 6 s to set up, 64 transfers among 128 simulated ranks all
arrive within 3 s. The run on 512 machines came before this, and had no silent link, so chains have met only simulated ones.

I first put the chain in the second round. That round waits for a proof from after the search began, which cost 1.4 s in a line of nine ranks.

## Only large packets are dropped

A padded search began only when trouble returned after a plain trial had passed. Now a quick plain trial is followed by a padded one at once.
`routes/a_dead_link_costs_under_three_seconds` gives the slowest send, in one run each:

| Dropped | Before | After |
|---|---|---|
| Large packets, under a mix of sizes | 2.88 s | 1.76 s |
| Large packets, under tiles | 5.33 s | 1.48 s |
| All packets | | 1.56 s |

With 15 senders behind such links and one good relay, 5 were lost. Each search tried the 14 bad relays in an order of its own, and each
of those trials held one of the receiver's 30 sockets for 1.2 s. Relays are now chosen when their turn comes, by what other searches
have found, and a hung trial gives way after 0.1 to 0.3 s.

## 1,000 ranks that all call each other

`stress/every_rank_calls_every_other.1000_ranks` lost healthy peers. I had suspected falsely chosen detours, but no route ever changed.
There were four causes. Each made a busy host busier.

| Cause | How it was found | Change |
|---|---|---|
| A late proof ended a suspicion and began another, for every peer at every tick | The profile's top was `handle_suspicion`, `set_suspected` and their commands | The engine hears only of peers whose proofs have stopped |
| A dial after a fault waited four turns before it greeted, in case it was overtaking something. The callee dropped it first, with a reset, which was the next fault | 3,320 losses, all for "reset by peer" and "yet to connect" | Only a dial beside a stalled connection waits, and for at most half of the callee's patience. A caller that is dropped for its socket is told "busy" |
| Each slow dial started a search, which went on to relays after 0.2 s | A count of knocks by their byte: 39% were trials | A search waits while the peer's kernel has taken its direct trial and hosts are slow. That left 0.4%, among 600 ranks |
| Each rank called ten suspects a second, although the timeout was 60 s | 43% of the knocks were then for heartbeats | Peers whose proofs are only late are called from 25 ticks on |

The scenario still fails. On eight cores that other work shared, a run after the first two changes lost no peer, and completed 71% of its operations
before its limit. One after all four had completed 96% when its 110 s were over, but had 4,080 errors. The first was on rank 0, which every rank also sends blocks to.
A listener's queue overflowed from 15 s after `join` on, 186,000 times. I take it to be rank 0's: each caller gives a dial that does not connect a new rival every 0.4 s,
and a 125th of a core cannot drain that. Rivals of that kind should slow down with the host's turns too. 0238eb5 was not run.

The other cost is the work of each tick, which grows with a rank's peers and open links and does not slow down on a busy host:
`Sessions::review`, `Links::handle_tick`, `Links::probe_tails` and the detector's loops over all ranks.

## Also found

A route never returned to a healed link if its only traffic was a dial that was answered "not yet" (seed 1490). Any answer now counts as traffic.

A relay refused new pairs unless 12 of all its data sockets were free, although it would have closed idle ones for them. With 40 sockets
that was never so. Such a rank still has only one socket for trials, and loses peers when several links die at once.

## Seeds that still fail

| Seed | What happens | Real? |
|---|---|---|
| 3815, 12143 | A rank with a turn every 0.5 to 0.7 s and sockets of 300 B meets a few faults of an instant. A frame then takes several turns, and the trouble never ends | Yes: the known issue of resets in short turns |
| 9137 | A peer is lost 2.1 s after a fault of 7.2 s has ended | Not traced to the end |
| 12826, 17678 | Errors after 9.8 and 8.4 s, where the rule allows 8. The second is on a link of 2,500 B/s | Within the promise. Not traced |
| 13239 | See [routes](routes.md#what-deleting-the-probes-gave) | Yes, and known |
| 7114, large | A rank with 24 sockets and 140 peers gets to its dial after 5 s, and that path swallows it. The error takes 11.2 s | Yes: more bad paths than sockets |
| 7040, large | A rank keeps 31 sockets where 20 are allowed when idle | Not traced |

Of 8,000 schedules of flows, 21 failed before these changes and 16 after. Three of those are among the first 500, which is all that their test allows.
