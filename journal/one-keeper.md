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

`tests/model/keepers.pml` has three ranks. The chosen rules hold with two keepers and two entries (5.7
million states), and with three keepers and one entry (0.4 million). Larger searches were stopped
after 25 s with no result. Each of the last release's rules fails: `NO_TERMS`, `NO_SETTLING`,
`TRUST_OLD_LOG`, `RESTART_VOUCHES` and `RETIRE_VOUCHES`. So "restart the dead ranks", in the second row
of the table in docs/keeper.md, was unsafe, and is given up for ranks on other hosts than the keeper's.
`MAJORITIES` holds too (9.2 million), and no minority ever goes on under it.

The model leaves out a keeper that takes a second term, the rule for half of the witnesses, and
closed ranks. tests/membership/keepers_test.cpp runs those on the real code.

## The second round: what counts as an anchor's word

Model-made tests split the job in six more ways. The model had missed them, since it had no replacements, no
refusals, and no writers but keepers. With those it finds them: `REFUSAL_IS_DEATH`, `ANY_END_COUNTS`,
`NO_GATE` and `EARLY_ANCHOR`. Two rules were missing. Only an anchor's report, or an end that this
keeper witnessed, lets it go on. And that holds from the founding, not from the first view.

| Option for the time before the first view | Why not, or why |
|---|---|
| Take refusals for deaths until then | A log with no view may be an early copy |
| Wait for the operator | Two plain crashes then stall a job |
| Let the first view need most founders | The same |
| Ranks pledge in `join` (chosen) | One set of rules for the whole job. It costs jobs without views a thread |

The model then found a flaw in the fix itself. Whether the keeper's host is spared was at first
computed from the holders that the keeper knew to be alive. So it could change with no entry, unknown
to the anchor that then vouched for a successor. Now only the log decides.

## What no rule can do

Let a job go on with the ranks S when the rest, T, fall silent. Compare two runs. In the first, S and
the keeper lose power. In the second they are cut off at that moment, retire T, commit, and then lose
power. T receives the same packets in both, and the operator truly says of both that S is dead. If T
then goes on, the second run brings an older view back. If it does not, the first run loses the job,
with any checkpoint in memory, to the loss of what may be one host.

So one of three things must go: S going on by itself, T going on at the operator's word, or the
promise that no older view comes back. Majorities do not help, since S may be one. Without the first,
every lost host needs an operator. Without the second, `--dead` can never be accepted. At first we gave up the
third. Now we give up the second: T goes on only if the operator also states how far S got, which
differs between the two runs. Sparing the keeper's host in every job was weighed too. It covers only the loss
of one host, and makes a job on two hosts need the operator whenever the other is lost.

The same comparison, with S still running, shows that two stalls are the price of one history: a dead
rank together with a silent spared host (`EXCUSES_ADD_UP`), and a replacement whose entry no other rank
has (`EARLY_ANCHOR`). The first now names the ranks to check, and the second waits in `join`.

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

If most ranks shared the old keeper's host, they could make one new keeper sure as witnesses, while
the other hosts made a second sure without them. The model has only one rank on that host, and missed
it. `Keepers.DoNotBothTakeOverIfMostRanksSharedTheOldOnesHost` showed the split. One witness must now
be an anchor, and a host with most of the ranks is not spared.
