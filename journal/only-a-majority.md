# Only a majority goes on

## The problem

Two bugs had one root: any survivors could go on. Two processes that were replaced behind a cut
[went on exchanging messages](bugs/leads-13-replaced-pair.md), and a keeper on the small side of a cut
[retired the large one](bugs/keeper-retires-the-larger-side.md). A process behind a cut sees the same packets
whether the rest has died or has replaced it, so no fix could keep that promise. It was given up.

## An earlier trial

A model-made prototype of six lines had an isolated rank lose all its peers at each tick. The pair's script held, as did
61 keeper scripts. But the bug still showed with three of five replaced, two survivors of five lost each other although the
keeper had seen the rest crash, and two that woke from a pause could confirm a message before their first tick.

## What the models found

`majority.pml` has keepers that take over by a majority, with members that change. `lease.pml` has the ranks' leases and a
replacement. The first definition was: count the holders in the newest settled entry, give a tie to the keeper that it
names, let the sitting keeper leave out the deaths that it has witnessed, and take the operator's word as witnessed. It
needed three corrections. Each is a switch that makes the check fail.

| Switch | The split | The rule now |
|---|---|---|
| `ANY_DEATH_COUNTS` | Two of three make a new keeper sure, commit, and die. The old keeper hears of their deaths, and goes on with the third | A death counts only if the rank was still following this keeper. The operator's word must say as much, which `--last-commit` does |
| `FIRST_SET_ELECTS`, `LAST_SET_ELECTS`, `LAST_SET_SETTLES` | A new keeper cannot know which entry is the newest settled one. Counting either end of its log lets two go on | It needs most of the holders at every point from the last that it knows to be settled |
| `COUNT_ONCE` | Three of five retire two, and two of the three close before they hear of it. The retired pair is now most of what it knows | The view or the roll call after a change needs the majority again |

With three keepers and two entries the unswitched model has 28.7 million states, and held in one run with hash compaction.
`TAKER_WINS_TIES` and `TAKER_WITNESSES` confirm the definition's other two rules. `Mandate` still becomes sure in its own
three ways, which are stricter than a majority and already have the first correction.

## Choices

**Count from the log alone.** Tracking which changes the ranks have acknowledged needs reports, and a job without views
makes none under a launcher or with a folder alone. A view shows that all know, so an ousted process counts until the next
one. The price is that a job without views can retire only half of its ranks on silence. The entries' unused number says
whether a death was witnessed. Older logs have 0 there, which is the cautious reading.

**A replacement in `join` counts for nobody.** Counted against, one of three that is restarting and one that is silent would
stop the job for good. Counted for, spares could make a majority of the keeper's small side.

**Hold receives, and lose only awaited peers.** Ending every session would fail an idle job of two whose other rank sat in a
debugger. `Deliveries::settle` is the one place where a receive succeeds, and it already held some back and read the clock.
So the lease costs one load for each batch. Dropping the connections instead would have missed early arrivals.

**Wait only for company.** A lone old process has nobody to talk to once the roll call is over, so the usual replacement is
as quick as before. The wait counts from the ranks' news and not from the replacement's start, so a late spare does not wait.

**A rank does not leave out the crashes that it sees.** That looked free, and is wrong: the dead may have acknowledged the fence
first. It is kept only for the case in which no living rank is silent, so that the survivors of a job on one host go on.

**Two first choices were wrong.** A folder with no keeper gave a tie to whoever wrote, so that a job of two hosts could replace either.
But each half may have a copy of the folder, so the lowest rank decides. And the first lease dated from the start of the threads,
which gave a fresh one to a founder that was stopped inside `join` and replaced. It dates from the call of `join`.

**The spared host stays.** It is what lets a new keeper do without the old one's half, until keepers take over by a majority.

## What is left

A thread that is stopped between its look at the lease and its push still completes that batch. No clock can prevent that.
