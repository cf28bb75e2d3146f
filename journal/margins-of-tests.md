# Margins of the tests that rest on a measured value

Each test ran 8 times, six at once on eight cores, while builds kept the host's load between 50 and 100. A copy
of the tests logged both sides of each comparison. All runs passed. The build was 8b64dae with the fix for
[a member that closes early](bugs/082-member-closes-early.md).

| Test | Limit | Worst | Remark |
|---|---|---|---|
| `Depth.*` | A turn of 20 ms | 16.0 ms | One of 472 measurements, in `LosingAPeer`. The next was 8.1 ms. It later failed, and [its cause is mended](bugs/new-long-turn-of-small-frames.md) |
| `ShortTurns.UnderACpuQuota...` | 10 s | 8.07 s | |
| `LargePacketsDroppedAfterALateKnock` | 10 s | 9.16 s | The other seven took 8.5 to 8.6 s. Timers set it |
| `Deadline.HoldsBehindAFloodOfInspectCalls` | 10 s | 7.80 s | |
| `SlowLink.DoesNotHideAStoppedSender` | 10 s | 7.60 s | |
| `SlowLink.IsNotDeadAndPassesRecords` | A record in 2 s | 0.27 s | |
| `SlowLink.ThatWasFastAMomentAgoIsNotDead` | No loss | None | It has no figure to log |
| `SlowRecords.HoldUpNoErrorAndNoOtherTag` | A record in 1.5 s | 0.40 s | |
| `WakeUps...IdlingIsFree` | 2% of a core | 0.16% | |
| `SynLimit` | 756 calls | 540 | |
| `Flood.OfEagerMessagesInOrder`, `OfTinyMessagesInReverse` | The budget, in resident memory | 1.3 and 0.9 MB below it | Each varied by under 0.2 MB, since the budget is meant to fill |

No limit was changed.

## A premise that did not always hold

`Fairness.ASenderThatWasRefusedBeforeTheSubscriptionBeganGetsItsTurn` failed in 49 of 480 runs as eight copies on
four cores. It took an empty message on a later tag as proof that 400 earlier sends had been refused. The empty
message can overtake them, which no promise forbids: at the failures only 33 or 187 KiB of the budget of 256 were
used, and the refusal always followed. The test now waits for the refusal before it posts the send that it is
about, and passed 480 of 480. Its limit and its sizes are unchanged.

## The tests of takeovers and drains

A model-made check, shaken, on four cores that other work shared.

| Test | Seen | Cause, and what was done |
|---|---|---|
| `pool/stages_follow_the_pool` | 3 of 5 runs: the first stage ended too soon | Its 120 steps took 7 s however slow the logins were. Now the script tells it when to hurry. 13 of 13 |
| `launcher/first_hosts_are_lost_in_turn` | Rarely 3 parts for 4, so it had come to accept 3 | Its program heeds no notice, so a returned rank comes in only if it is in `join` when the view ends. Now the script waits for the notice, and demands 4 |
| The same | 1 of 24: the handover took over 3 s | Alone it takes 1.0 s, of which 0.6 s are two waits for the dead hosts that come first in line. A trace showed no other long wait. With 16 shaken copies beside 8 others it took 1.2 to 3.0 s, most of the spread in the new supervisor's start. Unchanged |

The voters could say which hosts are silent, and save those 0.6 s. That was not built, since each change of the voters is a
record for every agent.
