# Simulation

`landfall chaos` takes a minute to try a few dozen faults, and a failure does not come back when
asked. The bugs that were left needed two faults within one round trip of each other. So the same
Engine and Bulk also run under virtual time, at about 2.5 ms a schedule.

## Choices

- **The boundary is the byte stream.** A model of frames would have missed most of the table below,
  which comes from TCP: retransmission that backs off and delivers stale bytes, backlogs, and a frame
  that takes seconds to arrive.
- **A stalled mover runs the world from inside its own stack.** `BulkHost::unlocked` calls the event
  loop again. Fibres would allow any order of wake-ups, at the cost of a library and of sanitizer
  annotations. The price of nesting is that stalls end in reverse order, last at most 20 ms each,
  and that faults wait for them.
- **Each seed leaves most features out,** and posts cluster around the moments at which faults begin
  and end, and at which a loss is due.
- **Checkers read only a history** of what applications saw and what was done to them. There are two
  exceptions. A receive is traced to its send by the id on the wire, since an empty message cannot
  name itself, and the budget is checked against the engine's list of arrivals.

## Bugs found

No schedule ever showed a wrong byte, a duplicate, a false success or a misordering. Most of
the bugs were in liveness and repair. The seeds are those of 0.1.0: see
[Scripts in place of pinned seeds](#scripts-in-place-of-pinned-seeds).

| Seed | What happened | Fix |
|---|---|---|
| 34 | With a small budget, refusal and resumption chased each other for ever, and starved wanted messages | Resume only when the refused message would fit |
| 171, 21455 | A replaced process told peers to wait for its readmission, and reported `ready` | It does neither |
| 1624 | Handshakes got through and frames did not. Each handshake passed for health, so nothing failed | Frames are stuck from the first dial |
| 1751 | Frames lost their age while there was no connection: errors after 11.6 s | Mark them without one |
| 2480 | Gossip crossed a one-way cut and kept answering for a peer that could not hear | Only a pong answers a ping |
| 3327, 214301 | A record that took over 2 s on a slow link was restarted by each redial, and a healthy peer was lost | Bytes that TCP acknowledges, while the peer is heard, stop the clock, for up to three connections |
| 4758 | A bulk handshake finished after its peer had left, and the socket outlived `close` | End such handshakes with the session |
| 7867 | One-way noise had a pair redial 30,000 times a second | A connection that breaks young is a failed dial |
| 25004 | The stall clock of a dead process's pull lost its replacement 90 ms after readmission | Reset it with the session |
| 31358, 241731 | After a broken stream, a slow chunk was a stall | Count only streams that broke in mid-chunk, and allow a few |
| 7631 | Moving bulk excused a control stream that broke on every connection | Not after eight connections |
| 563964, 115402 | A peer woke behind a cut, or a cut healed behind a pause, and a stale pong restarted the clock: errors after 11 s | Pings repeat, and a pong names its ping |
| 704488 | The same with a stale greeting or `sync` | A greeting leaves the probe open until `sync` |
| 122550 | A node short of sockets retired a link that its peer redialled at once, which filled a backlog with 15,000 calls | Retiring an unused link is a failed dial |
| 397906 | A rank missed a fence, and the other replacements did not pass on what they had known from birth: a hang | A new process spreads word of every replacement |
| 296784 | After a partition healed, a rank whose fixed neighbours were gone never heard of a revocation | Revisit one own doubt every 1.5 s |
| 752642 | A closed node accepted a connection while its movers let go | It stops accepting |
| 80557 | A readmission failed on the dead process's clock a second after the replacement had fenced | A fence is a sign of life |

Three fixes were wrong at first, and the simulator said so. Letting one gulp of acknowledged bytes
reset the clock took a stopped process's kernel for a trickle (17373). Guessing from a pong's
lateness could not tell a lawful pause from a stale answer, which is why pongs now name their ping.
And repeated pings kept the far side from ever falling silent and asking (340725), so a ping now says
that it is a repeat.

## Checkers that were wrong

| It claimed | Why that is not the contract | Now |
|---|---|---|
| Receives complete in order across two processes of one rank | Order is between two processes | Within each process |
| Noise must fail a send that waits for readmission, or behind an unmatched one | Such a send has nothing to repair | The first send in line to an admitting peer |
| A path that swallows bulk fails a receive within 10 s of its post | Another fault may hold up its announcement | From the end of that fault |
| A loss is false unless the fault had already lasted 5 s, and ended under 1 s ago | Only faults under 5 s in all are promised to be harmless | The fault's whole length counts, and the loss may follow within 5 s |
| A cut just after a posting thread stalled in the lane is one short fault | The stall silences the pair until the redial | A stall is a fault of at most 2.5 s |
| A paused replacement dooms a readmission | The survivor was talking to an older process, and had not heard of it | From when it has heard |

These changes excuse more than the first drafts did. None excuses a loss after faults of under 5 s,
and the planted bug that gives up after 4 s is still caught.

One flaw was the scenario's. The last act posted a receive for each pending send once, and a replacement's
sends outlasted those if it was readmitted later, so `budget_returns` failed in 1 of 60,000 seeds. The
receives are now posted again after each readmission, and the rule is unchanged.

The deadline for an error has since been tightened from 10 s to 8, and covers a single cut link between
quiet ranks too: see [error-deadline.md](error-deadline.md).

## Results

| Run | Schedules | Operations | Failing seeds |
|---|---|---|---|
| First million, at 6c1bf08 | 1,000,000 | 112 million | 20 |
| Second million, at 32a07a4 | 1,000,000 | 112 million | 1: seed 241731, fixed in the next change |
| After that fix, seeds from 1,000,001 | 80,000 | 9 million | 1: seed 1031883, the last wrong checker above |
| Third million, at ad246b3 | 1,000,000 | 112 million | 0 |
| With the 8 s deadline, seeds from 1,000,001, at 9761ddc | 1,000,000 | 112 million | 1: seed 1951519, fixed in the next change |
| The first two million, at 713ff6d | 2,000,000 | 224 million | 0 |

A million takes about six minutes on eight cores, and covers 7 million simulated seconds.
Two fifths of the operations end in an error, which includes
those that a run closes on purpose.

`frame_fuzzer` ran 29,596 inputs under the address and undefined-behaviour sanitizers, and found
nothing. At 100 to 150 inputs a second, that is a short search.

All 26 planted bugs were caught at 713ff6d:

| Planted bug | First seed | Rule |
|---|---|---|
| `accept-an-old-incarnation` | 25 | `old_incarnation` |
| `be-sure-after-a-loss` | 20 | `not_delivered` |
| `cancel-one-receive-only` | 15 | `cancel_takes_later_ones` |
| `confirm-on-arrival` | 1 | `no_false_success` |
| `fill-a-short-buffer` | 1 | `right_bytes` |
| `forget-unacknowledged-frames` | 15 | `no_hang` |
| `give-back-a-busy-buffer` | 398 | `crash` |
| `give-up-too-soon` | 132 | `healthy_pair` |
| `ignore-sets-of-sources` | 106 | `no_hang` |
| `keep-a-revocation-local` | 4 | `no_hang` |
| `keep-arrivals-of-a-lost-peer` | 17 | `budget_returns` |
| `leak-the-budget` | 23 | `budget_returns` |
| `let-a-record-overtake` | 1 | `receive_order` |
| `let-a-stranger-in` | 1 | `members_only` |
| `match-the-newest-receive` | 1 | `matching_order` |
| `never-ask-for-a-refused-tag` | 5 | `no_hang` |
| `overdraw-the-budget` | 5 | `memory_budget` |
| `overfill-a-subscription` | 58 | `memory_budget` |
| `probe-neighbours-only` | 476 | `no_hang` |
| `resend-what-arrived` | 6 | `at_most_once` |
| `share-the-express-lane` | 2 | `no_gap` |
| `skip-the-spot-checks` | 7047 | `error_deadline` |
| `take-a-chunk-unverified` | 45 | `right_bytes` |
| `take-a-record-unverified` | 15 | `right_bytes` |
| `take-messages-behind-a-refusal` | 4 | `not_delivered` |
| `take-not-yet-for-silence` | 25 | `healthy_pair` |

## Scripts in place of pinned seeds

0.1.0 kept 34 tests that each replayed the seeds of one bug. A seed keeps its faults when the protocol
changes, but every timer and packet draws from the same generator, so the interleaving is gone after
the first change. Such a test still passes, and guards nothing. Each is now a script that states the
faults, sweeps the timing that mattered, and names the outcome. So are the eleven seeds that 0.1.0
failed. A script was written from the seed's trace and the tables here. It was not checked that each
fails with its original fix taken out.

The sweeps found two faults in 0.1.0 that millions of seeds had not:

| Script | In 0.1.0 |
|---|---|
| `Noise.ATileThatMovesTheOtherWayExcusesNothing` | The send fails only when the noise ends, after 14 s |
| `Tiles.PathsThatSwallowThemHoldUpNoOtherPeer` | With 12 such paths and 24 sockets, an error takes 11.4 s |

## Rules without exceptions

0.1.0's checkers allowed for what its detector could not do: 0.5 s a rank to find one cut link, 9 or
10 s when short of sockets, and any receive by a rank that had missed a fence. They also had nothing
to say about a job that works but never calms down, and no job had over 14 ranks. That is why millions
of seeds missed the collapse at 512 ranks.

The allowances are gone, and the stricter rules were run against the old detector to see them fail:

| Schedules | `settles` | `old_incarnation` | `healthy_pair` | `error_deadline` |
|---|---|---|---|---|
| 100,000 ordinary | 4,609 | 67 | 8 | 0 |
| 12 large | 5 | 0 | 0 | 2 |

- **The model of `join` calls again after a reset.** With one call for each rank, a rank that is in
  reach of both processes might never hear of the new one, and would go on renewing its lease on the old.
- **A `join` is no longer counted as a pause.** Each late acknowledgement adds 4 s, so it can outlast
  any timeout while it answers every call. In each of the 8 `healthy_pair` failures, one replacement
  lost another. In the one that was read, the other was still joining.
- **A process that has been replaced itself is excused** for hearing another old process. Nobody
  calls it, and it may not know where the new ones listen.
- **`settles` takes the fewest sockets of 11 samples,** which leaves out probes in flight. Sockets that
  come and go show as dials.

The profile of an ordinary schedule is flat: the event queue has 8%, the allocator 12%, and no other
function of the simulator over 3%. So `simulate --jobs` is the way to run more of them. For large ones,
the checkers index faults by pair and notices by peer, and the budget is added up on only some turns.
