# Takeover by a majority

## The problem

A keeper became sure in three ways: by every holder, by all outside a spared host, or by most that had seen the last keeper
end. The third needed a connection of its own from each rank, and none let a job outlive its keeper's host and one more.

## The rule

`carries` counts the holders at each point from the last change that is known to be backed. A new keeper needs over half, and
a sitting one half. Anchors, the spared host, legacies, vouching and the quiet line are gone.

| Question | Tried | Outcome |
|---|---|---|
| Logged deaths | Leaving out all that an entry calls witnessed | Wrong by reasoning: a replacement writes that of a process which may have elected another keeper first. Only a backed entry shrinks the count |
| Replacements in `join` | Counting them, or letting them acknowledge entries | The first waits for its own vote, and the second makes three replacements wait for each other. They count for nobody, and elect nobody until a sure keeper has answered them |
| The operator's word | Leaving the excused out of the majority | A keeper with a stale term then wins a tie against one that has gone on. They abstain, and the rest must be unanimous |
| A first keeper's tie | To the lowest rank | The rewritten `keepers.pml` found a split with three keepers, where that rank had already pledged itself to another. It now counts only if no other keeper has been met |
| Finding the keeper | Staying 6 s, and then asking directly | Ranks ask at once and through relays. That closed two known issues: a commit of 10.5 s, and a rank whose link to the new keeper stays dead |

## What it costs

A restarted keeper no longer goes on with exactly half, as in a job of two that loses a rank along with it. And most ranks that
die unseen under `landfall keeper` need `--last-commit`, where `--dead` used to do.

## Checks

1,400 fresh schedules of whole jobs had one failure, seed 170322 of the commit that brought the rule. Two ranks of two were
ended within 40 ms of each other, each change with its half, and both had been told. The witness counts any process that has
yet to exit, so it calls the next view a minority's. The checker was left as it is. Seed 580214 of a later sweep is the same.

The older schedules of views wrote the operator's word and a parent's sight of a crash straight into the log. They now tell the
keeper too, as the command and a lifeline do. One of 1,200 still stops, `simulate --views --seed 886`: a rank is replaced,
one closes and one dies unseen before that is backed. The last rank then needs the word on the replaced one too, which that
operator never gives.

The first form of the tie's fix stopped `dead_witness_splits_the_job`. A pledge now outlives a death that the keeper has seen.

The model does not reach a newcomer that is retired again, so only a unit test covers the vote of a replacement.

## The wait for old leases

A silent host with several ranks resumed on a spare after 18 s, since its replacements waited 8 s from the retirement. A lease
needs proofs, and a proof needs its reader to be heard, with one exception: heartbeats that wait for a stopped process proved
as much as their time of writing. Those are now capped at 1.5 s after the stamp that they echo. So each rank can count from
its last word from an ended process. `lease.pml` has no clocks, and does not cover this. The episode `replaced_hosts` does.
`AReplacement.OutwaitsALeaseThatTheKeeperGave` covers the keeper's part: without that condition, two old processes hear each
other after a replacement has joined.

## What is left

A launcher's keeper is still never replaced. To live in an agent it needs `Origin::founding` in place of `launcher`, the
agents' reports of deaths as witnessed only while the rank followed that keeper, and standbys' addresses in `LANDFALL_KEEPER`.
Ranks act on a change of holders before it is backed, so one that alone has it is retired by a successor that lacks it.
