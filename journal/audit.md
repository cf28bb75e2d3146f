# An audit of the promises

This review is model-made, by a model that wrote neither the library nor the checker. It held each
promise in the README, `docs/promises.md`, `docs/threading.md` and `docs/options.md` against a test or
a chaos rule, read the checkers of chaos and the simulator's checks of timing and hangs for excuses
that the promises do not allow, and ran new seeds. Every test that `docs/promises.md` names exists.

## Claims that were untrue or unchecked

| Claim | Finding | Outcome |
|---|---|---|
| Errors follow a failure by at most `peer_timeout` plus 2 s | Seeds 101, 102 and 107 gave 8.09, 8.10 and 8.55 s with a timeout of 6 s | Reported |
| Errors come within 10 s | Seed 105: 11.3 s, on overloaded cores. See below | Stated as a limit |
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

## The first runs

Seeds 101 to 108 and 110 ran for 70 to 100 s, four or five at a time on 8 cores that a build and a
simulation also used. Three had violations.

| Seed | Violation | Cause |
|---|---|---|
| 105, 107 | An error after 11.3 s; a post to a lost peer that took 1.8 s to fail | The library. After a loss, the control thread delivered nothing for 1.8 to 3.6 s, and a turn counts for at most 300 ms of a timeout. Dozens of collectives fail, each revokes its channel, and each revocation walks all pending operations, up to 50,000. Three calmer reruns passed, but in one of them `perf` showed 245 ms of that walk within a second |
| 105 | 6,479 `no_hang` | The workload. It kept as few as one receive posted for a busy sender. Of 4,676 late sends that were delivered, none waited over 0.2 s once its receive was posted. It now keeps eight, and the rule is unchanged |
| 108 | 2 `healthy_pair` | The checker. A process was stopped for 11 s during a `readmit`, woke to an acceptance that its peer had since given up, and lost the peer again. That is now excused, only within 1 s of the readmission and only if the peer gave up while it was pending |

A run of 40 s under the thread sanitizer (seed 111, 146,045 operations) reported nothing.
