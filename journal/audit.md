# An audit of the promises

This review is model-made, by a model that wrote neither the library nor the checker. It held each
promise in the README, `docs/promises.md`, `docs/threading.md` and `docs/options.md` against a test or
a chaos rule, read the checkers of chaos and the simulator's checks of timing and hangs for excuses
that the promises do not allow, and ran new seeds. Every test that `docs/promises.md` names exists.

## Claims that were untrue or unchecked

| Claim | Finding | Outcome |
|---|---|---|
| Errors follow a failure by at most `peer_timeout` plus 2 s | Seeds 101, 102 and 107 gave 8.09, 8.10 and 8.55 s with a timeout of 6 s | The claim is now 5/3 of the timeout |
| Errors come within 10 s | Seed 105: 11.3 s, on overloaded cores. See below | The cause was removed in ad246b3. Time off every core is stated as a limit |
| All that peers can make a node hold is within the early budget | Revoked channels are kept for ever outside it, and so are 16 offers | Stated as a limit |
| A cut fails every operation that involves the peer | In a job of over 9, the simulator excuses a cut of one link between ranks that are not neighbours and have nothing to send. Chaos has no such excuse, but its pairs seldom stay quiet | Stated as a limit: noticing it would take the full mesh |
| Posting never blocks | Only the design shows it: a lock-free mailbox and a non-blocking write. No test would catch a short wait | Unchecked |

## What chaos lacked

| Gap | Now |
|---|---|
| No two threads posted at once | Up to three more threads post beside the worker. A tag keeps to one thread, so the order of its messages is still known, and a `send_copy` or a send that may be cancelled crosses threads in order |
| The ready queue never reported a backlog, so the control thread never grouped records | It reports its true length, plus 1 or 8 in half of the processes |

Callbacks still run on one worker, and only sends, receives and cancels go through the C interface.

## The checks that had been replaced

| Replacement | Judgement |
|---|---|
| A successful receive from a set involves the other sources only until its message is sent | Right, but a receive could outlive a lost source by 10 s unnoticed. Now it may take no message that was sent after the loss |
| A rival's outage excuses a wait for a subscription | Too wide: a rival that closed cleanly counted too. Narrowed |
| `--slowest-link` | Much weaker than the promise, but off by default. No run below uses it |
| The other six in [chaos.md](chaos.md#checks-that-were-wrong) | As strict as the promises |
| The six in [simulation.md](simulation.md#checkers-that-were-wrong) | None excuses what a promise forbids, with one small exception: a posting thread's stall adds up to 2.5 s to a fault, so a shorter pause beside one may pass for 5 s. Left as it is |

## The first runs

Seeds 101 to 108 and 110 ran for 70 to 100 s, four or five at a time on 8 cores that a build and a
simulation also used. Three had violations.

| Seed | Violation | Cause |
|---|---|---|
| 105, 107 | An error after 11.3 s; a post to a lost peer that took 1.8 s to fail | The library. After a loss, the control thread delivered nothing for 1.8 to 3.6 s, and a turn counts for at most 300 ms of a timeout. Dozens of collectives fail, each revokes its channel, and each revocation walks all pending operations, up to 50,000. Three calmer reruns passed, but in one of them `perf` showed 245 ms of that walk within a second |
| 105 | 6,479 `no_hang` | The workload. It kept as few as one receive posted for a busy sender. Of 4,676 late sends that were delivered, none waited over 0.2 s once its receive was posted. It now keeps eight, and the rule is unchanged |
| 108 | 2 `healthy_pair` | The checker. A process was stopped for 11 s during a `readmit`, woke to an acceptance that its peer had since given up, and lost the peer again. That is now excused, only within 1 s of the readmission and only if the peer gave up while it was pending |

A run of 40 s under the thread sanitizer (seed 111, 146,045 operations) reported nothing.

## The campaign, at ad246b3

All on virtual machines, with the collectives and the C interface in the load.

| Where | Seeds | Length | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|---|
| One host each, 5 to 19 ranks | 301 to 330 | 30 x 125 s | 73,695,952 | 2,547 | 8.96 s | 0 |
| 8 machines, 8 ranks | 143 | 258 s | 3,177,408 | 16 | 6.83 s | 0 |
| 8 machines, 16 ranks | 144 | 258 s | 3,183,235 | 16 | 6.83 s | 0 |

The one-host runs had `--messages 12000 --bytes 100000000`, three at a time on 8 cores. They saw 12,781
losses, 3,519 corrupt frames and 10,884 refusals.

The 8 machines had 3 cores each, MTU 1500, 2 ms of delay and 1 ms of jitter each way, and 0.5% loss. Both
jobs went through the same five partitions, two one-way ones, five pauses of 4 to 13 s and four power
losses. They had `--messages 6000 --bytes 12000000 --largest 2000000`, and were judged with only
`--clock-error-ms 100`. No message passed 0.8 MB, so large tiles across machines were not tried under
the strict rule.

The simulator's seeds 1 to 1,000,000 passed at the same commit: 112,066,604 operations.

Seeds 201 to 215 had run for 150 s each at eedaaca, the commit before: 42,235,646 operations, 1,381
faults, no violation, and a slowest error of 9.45 s. A run on 8 machines at that commit was abandoned
halfway, unjudged, when the library changed.

## Did the fix work?

Seeds 105 and 107 ran side by side on 2 cores with four busy processes, three times each.

| Commit | Slowest error of each run | Violations |
|---|---|---|
| 3550c4d, before | 6.66, 7.03, 7.53, 7.58, 7.62 and 7.63 s | 969 `no_hang` in one run |
| ad246b3, after | 6.57, 6.60, 6.61, 6.66, 6.73 and 7.06 s | 0 |

Errors come sooner, but the 11.3 s did not come back on either side, so this is no proof.

The `no_hang` is the workload's again: of the 729 late sends of one process, all to the any-source tag,
none waited over 0.08 s once its receive was posted. So eight receives for each source make that false
alarm smaller on a saturated host, and do not end it.

## After the last two fixes

The window's rate sampling was fixed after the campaign, so seeds 401 to 408 ran at 3d4bceb, 100 s each:
15,378,886 operations and 506 faults. Seed 402 had one `healthy_pair`, the library's fault: a replacement
lost a survivor whose first `readmit` had timed out. No message was wrong.

With that fixed, seeds 402 and 409 to 417 gave 18,953,181 operations, 627 faults, a slowest error of
7.35 s and no violation, and 40,000 new schedules passed in the simulator. Real timing does not replay,
so seed 402's passing does not prove the fix, but `Script.AReplacementOutlasts` now fails without it. These runs were
made by the library's author, with the checker unchanged.
