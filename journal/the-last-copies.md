# No remedy takes the last copy of a part

## The problem

Model-made tests lost a confirmed checkpoint in memory in four ways, with no more than one host really gone. Each time a remedy did it:
the keeper retired [hosts that were late after an outage](bugs/late-hosts-lose-the-checkpoint.md) or
[a rank beside a replaced keeper](bugs/keeper-enters-a-crash-alone.md), the supervisor
[killed stopped ranks](bugs/cut-in-a-pause-kills-the-stopped.md), or agents ended theirs. None of them knew where the copies were.

## Options

| Option | Why not, or why |
|---|---|
| Wait 30 s after every takeover | It breaks the 20 s for a lost supervisor's host |
| Wait 30 s after an outage, for any latecomer | It misses two partners that are cut off or stopped with no outage, and a crash whose partner is slow |
| Wait whenever two hosts are to go | Most pairs of hosts share no part, and a rack that is lost shares none by design. They would all wait |
| The keeper asks each rank, as `landfall retire` does | A round of calls for each retirement, with its own timeouts |
| **Ranks list their copies in their reports** | Chosen. It is exact, needs no notion of an outage, and a new keeper knows it after one report |

Only the first four were reasoned about. None was built.

A rank lists its copies only between views, so a calm job pays nothing. The keeper counts only ranks that it hears and that stay. So it
also holds back the first of two partners, which might be the only one to return.

## What it costs

If two partners are really lost, and nobody has seen them die, the job falls back or fails 30 s later than before. So does one whose
checkpoint is lost already. The ranks of a job with checkpoints in memory outlive a silent supervisor by 68 s, and not 34.
At first those with only a folder did too, and held their ports against the next run: `launcher/lost_launcher_leaves_ranks` showed that.

The wait has an end, since a job with both levels can go on from its folder, and any other should say that it has failed.

## Acting only on backed changes

The first plan was only to delete the exception by which a keeper entered a witnessed crash with no majority. That mends the case that was
found, but not its kind: a keeper counts reports that are up to 4 s old, so it can always make one entry after it has been replaced.
`keeper/keeper_with_its_own_entry_comes_back` has that case. So ranks now act only on backed changes, and drop the others.

The first form of that was too strict. Ten of about 3,000 schedules of `simulate --views` hung, since a replaced process ran on while its
replacement could never be backed, and the operator could not call its rank dead. A process now acts on its own end if no backing comes in half a second. With 5 s, one
schedule in 10,000 still hung so. To count its vote for the change would be neater, but changes whom a keeper may count, and was not tried.

`keepers.pml` had only asked whether two histories can both be relied on, and they could not. It now also asks whether each holder can follow
a keeper that is sure. With the old rule, `KEEP_CHANGES`, that fails after 19,230 states.

The model had also held without the condition on an operator's excuse. With two founders and one death it fails without that, by `ANY_EXCUSE`. At that size it first failed
with the condition too, as did the model of 0.6: a keeper settled a decision after its only holder had died and been excused. Nobody could have heard of that, so with excuses
a decision now counts only if a holder lives. The old search has the same number of states as before. The model still holds without the witness's fence, with two founders, and
with three and one death. A search with four did not end in 150 s.
