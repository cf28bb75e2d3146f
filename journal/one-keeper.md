# One keeper decides

The rules are in docs/design/views.md. These were the choices, all model-made.

| Option | For | Against |
|---|---|---|
| Majorities: most members hold each entry, and most make a keeper sure | Simple, and no operator is needed while most ranks live | A job on two hosts outlives neither, and an even split stops both sides. Both go on today |
| Terms, and a pledge from every holder | Any minority may go on | The loss of the keeper's host with its ranks, which is the Slurm recipe's usual case, needs the operator. Even a true "they are dead" then loses commits, if that host had gone on alone |
| Terms and pledges, with anchors (chosen) | The keeper's host can be lost with no operator, and a keeper that is cut off no longer retires the whole job | The keeper's host cannot outlive two or more others that vanish at once without the operator's word |

Legacies stay, since they are what lets most ranks do after a keeper was seen to end.

Making a fresh keeper wait for every running stage was rejected: it would delay each job's start, and
a paused stage would still fork the log. Digests by job remove the clash instead.

## What the model showed

`tests/model/keepers.pml` has three ranks. The chosen rules hold with two keepers and two entries (6.4
million states), and with three keepers and one entry (1.2 million). Larger searches were stopped
after 25 s with no result. Each of the last release's rules fails: `NO_TERMS`, `NO_SETTLING`,
`TRUST_OLD_LOG`, `RESTART_VOUCHES` and `RETIRE_VOUCHES`. So "restart the dead ranks", in the second row
of the table in docs/keeper.md, was unsafe, and is given up for ranks on other hosts than the keeper's.
`MAJORITIES` holds too (9.2 million), and no minority ever goes on under it.

The model leaves out a keeper that takes a second term, the rule for half of the witnesses, dead
anchors and closed ranks. tests/membership/keepers_test.cpp runs those on the real code.

## What is left

With two hosts, the keeper's may go on alone, or the job could not outlive the other. If it then
dies, the other host cannot tell that from a death before the cut. It waits, and `--dead` lets it go
on from the older commit.

If every member goes before any has reported a replacement's entry, the replacement cannot go on
without `--dead`, unless their hosts refuse calls. To the keeper that looks like having been replaced.
The simulator, whose replacements write past the keeper, met that in 5 schedules of 3,000. It now has
an operator for that one case.

## Wrong guesses

- The first model let a keeper settle entries with ranks that were all dead, and so failed.
- A rank at first forgot a keeper's end if one more answer of that keeper came afterwards. Schedule
  327 of the simulator showed it.
- Once ranks remembered the keeper's address, a second keeper on the folder got no pledges, yet the
  folder sent replacements to it. A random run with three keepers showed that. The keeper that the
  ranks follow now writes its address again.

## Two fixes that were proposed, and are unsafe

- To let the keeper's host go on alone once the others refuse calls. A firewall that rejects that
  host's packets looks the same, and the others may then go on with a new keeper.
- To let `--dead` for one rank combine with leaving out the old keeper's host. That host may have gone
  on with the dead rank, as `Keepers.DoNotTakeADeadRankForProofThatTheOldKeepersHostWasAlone` shows.

The first row of the table in docs/keeper.md had to give up one case. If most ranks shared the old
keeper's host, they could make one new keeper sure as witnesses, while the other hosts made a second
sure without them. The model has only one rank on that host, and missed it.
`Keepers.DoNotBothTakeOverIfMostRanksSharedTheOldOnesHost` showed the split. One witness must now be
an anchor.
