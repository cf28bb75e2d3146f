# Model-made audits of the promises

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

# The second audit

Also model-made, by a model that wrote none of the library. It read the changes to the protocol, the
network and the pool from e1c5389 to 5f5a3b3, held the contract and the docs against the tests, and ran
new seeds. Every test that `docs/promises.md` and `docs/testing.md` name exists.

## Bugs

| Bug | How it showed | Outcome |
|---|---|---|
| A stopped sender's kernel went on sending up to 2 MiB of records, and each byte passed for life | By reading, then 12.4 s to the error at 2 Mbit/s and 7.8 s at 8 | Fixed in b5992ff: a control socket holds 128 KiB unsent. `SlowLink.DoesNotHide` |
| The fair grant went to the sender that had waited longest, so a routine message starved behind its own sender's urgent ones | Seed 9411 on 8 overloaded machines: 77 kB waited 60.7 s as its sender's oldest | Fixed in 5f5a3b3. In the same run again, the longest such wait was 7.5 s. `SlowLink.StarvesNo` |
| Six new seeds of the simulator fail | Of two million. The first two million had guided the fixes, so their passing said less than it seemed | Open: see [the list](../docs/internals/simulation.md). They came after the library was frozen, and none gives a wrong message |

The first test for the starvation was wrong: its urgent tile was the older message. The second passed on
the bad code, for a reason that was not found. A stream of 200 KiB blocks fails every time.

## Claims that were untrue or unchecked

| Claim | Finding | Outcome |
|---|---|---|
| Slow is not dead | Behind a 4 MB queue, links of 500 kbit/s and less lose a healthy pair. From 1 Mbit/s they do not | Stated as a limit |
| The budget covers all that peers can make a node hold | Each connection also holds a frame that has partly arrived, now up to 128 KiB | Stated as a limit |
| A receive involves all of its sources | Only until it matches | Stated |
| Chaos floods overrun the default budget | In 4 runs none passed 7 of 64 MiB, since messages of 32 KiB are soon announced. `Flood.OfEagerMessages` had the same size | Both now use 8 KiB. The tests check that they fill the budget; chaos reaches half of it |
| The simulator covers eager messages | Only to 32 KiB | Now 128 KiB. 20,000 schedules with larger messages in every one, some on slow links, passed too |
| Callbacks may run on several workers | Chaos had one | Half of the processes now use an `OrderedQueue` on four threads. With the stranded callback of a63126b put back, six runs of 60 s did not catch it, so only the pool's own test does. No chaos callbacks run at the same time |
| Posting never blocks | As before | Unchecked |

Sizes from 32 to 128 KiB needed nothing: they are 2.4% of the sends, about 400 a second.

## The checks that had been replaced

| Replacement | Judgement |
|---|---|
| A failed receive from a set involves the other sources only until it matched | As strict as the promise: the matched source's deadline still holds, and the record must show a failed send that agrees. Of two such sends it takes the later, which gave one false alarm on an overloaded network. Left so |
| The simulator's deadline | Stricter: 8 s for 10, and a quiet pair's cut now has a deadline where it had none. That one is the documented limit, not the 10 s |
| The simulator's last act | Slightly too wide: after any late readmission every pending send got a second receive, which could free a stuck one. Now only that pair's do |
| The load holds back at 64 sends to a peer's services | No rule changes, and those 64 must still complete. Services get 20 to 21% of the sends, where the plans would give them about 23% |

This audit changed two checks itself, so another reader should judge them: the last two rows in
[chaos.md](chaos.md#checks-that-were-wrong). They had given one `healthy_pair` and three `error_deadline`.

## The runs

On 8-core virtual machines, two or three at a time, with collectives and the C interface in the load.
None of these had a violation.

| Commit | Load | Seeds | Length | Operations | Faults | Slowest error |
|---|---|---|---|---|---|---|
| c272b9b | Default | 9100 to 9105, 9200 to 9205, 9300 to 9305 | 18 x 100 s | 58,672,121 | 1,027 | 7.20 s |
| 28dae4d, with the new load | Default | 9500 to 9507 | 8 x 100 s | 24,643,040 | 464 | 7.17 s |
| | 40 and 64 ranks | 9700 to 9702, 9720, 9721 | 11 min | 8,419,888 | 509 | 7.30 s |
| | Hiccups | 9710 to 9715 | 6 x 120 s | 30,849,216 | 159 | |
| 0b0c3d5 | Default | 9900 to 9903 | 4 x 240 s | 31,135,241 | 649 | 7.36 s |
| | 40,000 messages and 500 MB a second | 9910 to 9917 | 8 x 100 s | 48,790,370 | 463 | 6.81 s |
| | Two jobs on 3 cores | 9920 to 9927 | 8 x 100 s | 24,644,064 | 511 | 6.82 s |
| 5f5a3b3 | Default | 10001 to 10018 | 18 x 120 s | 67,896,597 | 1,242 | 7.21 s |
| | Hiccups | 10101 to 10106 | 6 x 120 s | 30,562,444 | 153 | |
| | 64 ranks | 10301, 10302 | 2 x 120 s | 1,626,424 | 205 | 7.24 s |
| | Address and undefined-behaviour sanitizers | 10201, 10202 | 2 x 60 s | 856,056 | 74 | 6.41 s |
| | Thread sanitizer | 10211, 10212 | 2 x 60 s | 390,913 | 38 | 7.04 s |

Across 8 machines of 3 cores, with routes of MTU 1500, a job of 8 ranks and one of 16 ran side by side
for about 5 min. Both went through four partitions, two one-way ones, pauses of 4 to 12 s and three power
losses, one of them silent. They were judged with only `--clock-error-ms 100`. At full load each had
`--messages 4000`, with 60 MB a second and `--largest 16000000` for the first, and 30 MB and 6000000 for
the second.

| Commit | Round trip, loss | Load | Seeds | Operations | Slowest error | Violations |
|---|---|---|---|---|---|---|
| c272b9b | 4 ms, 0.5% | Full | 9401, 9402 | 5,036,485 | 6.92 s | 0 |
| 5f5a3b3 | 4 ms, 0.5% | Full | 9421, 9422 | 5,333,639 | 7.07 s | 0, after the change for clocks |
| 0b0c3d5 | 20 ms, 2% | Half | 9411, 9412 | 2,575,376 | 7.23 s | 269,253 `no_hang`, and the `healthy_pair` |
| 5f5a3b3 | 20 ms, 2% | Half | 9411, 9412 | 2,684,686 | | 274,932 `no_hang`, and the false alarm above |

The worse network also reordered and duplicated 1% of the packets. Half of the load overloads it: rank 0
was sent 6.2 MB a second and took in 1.4, so queues grew past the 20 s of `no_hang`. That is how the
starvation showed, but those two runs cannot show that nothing else hung.

# The third audit

Model-made too, by a model that wrote none of the library. It read the library's changes from 5f5a3b3 to
e6b0106, judged the two checks that the second audit had loosened, followed the README from a clean
clone, and ran new seeds.

## Bugs

| Bug | How it showed | Outcome |
|---|---|---|
| A replacement that died while joining shared its generation with the next one. A rank that knew only the first told the second that it was replaced | Chaos seed 21002 at c405061: one `told_when_replaced` and five `healthy_pair`. No message was wrong | Fixed in e6b0106. `Restart.IsNotUndone` fails without the fix. Two such processes that are both alive remained a limit until [the log](one-log.md) |
| A farewell behind 7 s of backlog is never sent, so a rank that closed is `lost` | Simulator seed 20080821 | Open, and stated as a limit |
| A path that swallows tiles for 4.93 s loses the peer, probably because a slow handshake had made the dialler patient | Simulator seed 21046250 | Open |
| The chaos recorder set its clock from two readings, and one process's was 1.2 ms ahead | 64-rank seed 22301 at e6b0106: 936 `no_false_success` and 632 `right_message` | Not the library: with that one process's times moved by 1.1, 1.2 or 1.3 ms, the unchanged checker finds nothing. The recorder now takes the quickest of 16 readings |

The two simulator seeds are the only failures in 1,350,000: 450,000 each from 20,000,001 at e8472ce,
21,000,001 at c405061 and 22,000,001 at e6b0106. Reading those three commits found nothing that delays an
error past 10 s or hangs a `close`.

## The checks that had been replaced

| Replacement | Judgement |
|---|---|
| An operation posted within the clock error of a replacement's start, and after a readmission, names the replacement | Sound. It does nothing on one host, and elsewhere moves a boundary by no more than the clocks differ |
| A peer's `readmit` that fails up to 0.3 s after this rank's succeeded excuses a loss | Too wide. Two doctored histories passed: a `readmit` that failed after 0.15 s, and a loss after the peer's next `readmit` had succeeded. Now it must have timed out, with no success since. All runs from c405061 on used this form |

## Claims that nothing checked

| Claim | Result |
|---|---|
| Posting never blocks | With the peer stopped, and also with the control thread held up, one thread made 40,000 posts and never slept. Four at once slept up to 10 times each, and no post took over 9 ms. `Posting.WaitsForNoProgressThread` now checks the held thread |
| Errors come within 5/3 of any `peer_timeout` | At 100 ms, 1 s and 20 s, on 2 and 14 ranks, they took at most 1.2 times it. On a busy host, 14 ranks took 2.4 times a timeout of 30 ms, and did not survive one of 10 ms |
| Nothing central is needed once the job runs | 12 ranks traded tiles all to all after their job folder was removed |
| Progress threads block signals, and no disposition changes | True, by `/proc` |
| A `readmit` between healthy ranks does not fail | Unchecked under load: the earlier loss explains any such failure, and chaos objects only if the pair stays apart for 20 s |

The demo, the hello example, the package's build, and an installation used through CMake and pkg-config
all worked as written.

## The runs

On 18 cores of one virtual machine, up to seven jobs at a time, with collectives and the C interface in
the load. The violations are those described above.

| Commit | Load | Seeds | Length | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|---|---|
| e8472ce | Default | 20001 to 20018 | 18 x 120 s | 70,395,753 | 1,336 | 7.17 s | 0 |
| | Namespaces | 20401 | 300 s | 2,448,107 | 21 | 7.19 s | 0 |
| c405061 | Default | 21001 to 21012 | 12 x 125 s | 47,110,916 | 927 | 6.93 s | 6 |
| | Hiccups | 21101, 21102 | 2 x 120 s | 10,237,170 | 53 | | 0 |
| | 64 and 40 ranks | 21301, 21302 | 2 x 120 s | 8,471,088 | 144 | 7.08 s | 0 |
| | Namespaces | 21401 | 300 s | 2,406,796 | 21 | 7.15 s | 0 |
| e6b0106 | Default | 22001 to 22016 | 16 x 125 s | 64,710,414 | 1,191 | 7.24 s | 0 |
| | Default, the seed that had failed | 21002 | 125 s | 3,570,081 | 68 | 7.15 s | 0 |
| | Hiccups | 22101 to 22103 | 3 x 120 s | 15,383,505 | 78 | | 0 |
| | 64 ranks | 22301 | 120 s | 4,055,746 | 97 | 6.56 s | 1,568, from the recorder |
| | 64 ranks, with the recorder fixed | 22303 | 120 s | 4,478,988 | 100 | 6.79 s | 0 |
| | 40 ranks | 22302 | 120 s | 4,641,209 | 83 | 7.33 s | 0 |
| | 60,000 messages and 900 MB a second | 22501, 22502 | 2 x 100 s | 17,822,060 | 105 | 6.74 s | 0 |
| | Address and undefined-behaviour sanitizers, 6,000 messages and 50 MB a second | 22201, 22202 | 2 x 60 s | 1,182,033 | 82 | 6.55 s | 0 |
| | Thread sanitizer, 3,000 messages and 20 MB a second | 22211, 22212 | 2 x 60 s | 540,003 | 50 | 6.90 s | 0 |
| | Namespaces | 22401 | 300 s | 2,423,897 | 21 | 6.84 s | 0 |

The namespace runs stand in for separate machines, but were 8 network namespaces on one host, with one
kernel and one clock. They had a hosts file and a secret file, a bridge at MTU 1500 and 1 Gbit/s, and 0.5%
loss. The kernel had no netem, so no delay was added. Each went through five partitions, five one-way
ones, six pauses of 4.5 or 12 s and five silent deaths, with `--messages 4000 --bytes 60000000 --largest
16000000`, and was judged with no clock error. The final commit has not run on real separate machines.

# The audit of the new failure detector

This is a model-made review, by a model that wrote none of the library. It covers a94c53e, with shorter
passes at e7be92f and 9b9c174. At the first it read `protocol/health`, `protocol/session`, the handshakes and most of `net`, the chaos
checker, and the tests of the protocol that had changed since 0.1.0. Every run used real
processes on one shared 32-core virtual machine, whose load average was between 12 and 255.

## The promises, and what checked them

| Promise | Check | Result |
|---|---|---|
| One completion; whole, once, and no false success | Chaos | Held |
| Order on a tag; cancel; a message too large | Chaos | Held |
| Sticky failure, fresh sessions, mutual loss | Chaos | Held |
| An old incarnation is rejected, and told | Chaos | Held |
| Errors within 10 s, and no hang | Chaos; 300,000 operations with a stopped peer (7.8 s); timeouts of 0.1, 1 and 20 s (1.3 times each) | Held there. Broken by 1, 4 and 5 below |
| A hiccup costs only time | Chaos; a whole job stopped for 15 s; a pause of 24.5 s with a timeout of 30 s | No single pause or cut under 5 s failed anything. Repeated pauses did: 2, 3 and 6 |
| A healthy peer is never lost | Chaos | Held there. Broken by 2, 6 and 7 |
| Bounded memory, and nothing dropped | Chaos; 500 MiB of early messages against 64 MiB | The flood added 60 MiB, and all 64,000 arrived. See 9 |
| Only members get in | A second process for a rank, with another secret | It failed to join, and disturbed nobody |

The warning about an unmatched operation was not checked.

## Findings

Chaos found only the last. The others came from reading, and each was then reproduced with a small
program, built against both this commit and 0.1.0.

| | Finding at a94c53e | 0.1.0 | Cause |
|---|---|---|---|
| 1 | While a rank's `ReadyQueue::push` blocks, its neighbour's operations with it hang (24 s watched) | Error at 6.3 s | Any heartbeat counted as a proof of running, whatever the control thread did |
| 2 | A rank that runs 20 ms in every 0.5 s loses a healthy, quiet peer | No loss | Probes were scheduled by ticks taken, and judged by the clock |
| 3 | A rank that runs 0.6 s between pauses of 4.5 s completes no receive in 25 s | 21,000 | No lease is renewed within 1 s of a pause, and a settled proof is too old by then |
| 4 | While an application holds all descriptors, matched operations hang at both ends (25 s watched) | Errors at 6 to 7 s | A local shortage and a busy signal are never evidence |
| 5 | At 250 kbit/s, a stopped sender is reported after 11.4 s. At 500 kbit/s it is 8.9 s | 10.7 s | Its kernel goes on sending, which counts as progress |
| 6 | A rank that runs 30 ms between pauses of 4 s is lost | No loss | A heartbeat was owed only at every fourth tick taken |
| 7 | A rank with a timeout of 200 ms loses healthy peers that have the default | No loss | Proofs come at the other ranks' pace |
| 8 | A replacement's crash takes 7.4 s to notice while the old process is still stopped | 0.05 s | A health dial to the old process never ends, and blocks any to the new one |
| 9 | Seed 31203 breaks `memory_budget` twice, by up to 14 MB, and three times on a rerun | Not run | Unproved. Early arrivals kept to their budget. A heap profile shows about 35 MB live in the library where 85 MB was charged, beside 670 MB of the workload's blocks, which suggests fragmentation |

Finding 2 was gone at e7be92f. At 9b9c174, findings 1 to 8 no longer reproduced, in one run each: the errors
of 1, 4, 5 and 8 came after 8.0, 5.8, 7.5 and 0.03 s, receives went on in 3, and nobody was lost in 2, 6 or 7.
That commit's code was not read. Finding 9 and the weak checks below were left open.

By reading only: leases use `steady_clock`, which stops while a host is suspended. No use after free or
data race was found, by reading or by the sanitizers.

## The runs

*Strict* is a private build of chaos in which a cut counts once, a late readmission excuses nothing, and
short cuts last 3.5 to 4.8 s.

| Commit | Load | Seeds | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|---|
| a94c53e | Default | 31001, 31002 | 4,753,160 | 106 | 7.79 s | 0 |
| | 60,000 messages a second; up to 86,000 in flight | 31202 | 8,160,802 | 45 | 7.76 s | 0 |
| | 150,000 a second; a median of 75,000 in flight | 31203 | 17,390,268 | 49 | 7.76 s | 2 |
| | 64 ranks | 31301 | 1,609,646 | 76 | 7.77 s | 0 |
| | 20 ranks with 64 descriptors | 31402 | 1,656,866 | 64 | 7.79 s | 0 |
| | Hiccups | 31101, 31102 | 7,591,832 | 38 | No peer lost | 0 |
| | Strict, hiccups | 31501, 31503 | 7,517,367 | 45 | No peer lost | 0 |
| | Strict | 31502 | 2,202,720 | 79 | 7.77 s | 0 |
| | Address and thread sanitizers | 31602, 31612 | 821,499 | 82 | 7.76 s | 0 |
| e7be92f | Default, and 150,000 a second | 32001, 32002 | 13,530,878 | 53 | 7.75 s | 0 |
| | 150,000 a second, under a heap profiler | 31203 | 12,957,599 | 49 | 7.85 s | 3 |
| | 64 ranks, and 32 ranks with 32 sockets | 32005, 32006 | 2,687,103 | 120 | 7.78 s | 0 |
| | Hiccups: strict, and with 64 descriptors | 32003, 32007, 33003 | 4,196,305 | 36 | No peer lost | 0 |
| | Strict | 32004 | 1,264,205 | 47 | 7.71 s | 0 |
| 9b9c174 | 15 ranks, 32 ranks with 32 sockets, and 64 ranks | 33002, 33004, 33006 | 2,961,000 | 119 | 7.78 s | 0 |
| | Hiccups, judged strictly, but with no long cut | 33005, 33007 | 2,251,782 | 19 | No peer lost | 0 |

Each lasted 50 to 120 s. Seeds 31501, 31503 and 32003 had 14 cuts of 3.6 to 4.8 s between them.

## Where chaos is weaker than the promises

- A cut counts double, so none of 2.5 to 5 s is held to `healthy_pair`. The strict runs did not need this
  excuse, nor the one for a late readmission.
- Hiccups less than 0.5 s apart count as one, and a rank is never stopped again and again. That hides
  findings 2, 3 and 6.
- `old_incarnation` stops applying once the old process has run at all since its successor started, unless
  an informed rank is in reach. The lease ends that exception 4 s after the old process stops.
- `no_hang` allows 20 s, and "at once" allows 1 s. Each outage is timed alone, so two that adjoin do not add up.

## The tests that had been changed

| Change | Judgement |
|---|---|
| `CrossedDials` allows two sockets a peer | A little weaker: a spare data socket passes while one health connection is not yet up |
| The knock, in the handshake and stranger tests | As strict. Strangers now try the health purpose too |
| The knock, in the handshake fuzzer | Too strict: noise of 0x3F turns one valid knock into the other, and the fuzzer aborts on it |
| An early arrival awaits its sender, in the check of idleness | Sound, and new since 0.1.0. A little wide, since any unfinished send counts, arrived or not |
| The simulator's check of incarnations | Stricter than 0.1.0, whose rule it keeps. Weaker than the contract, by 4 s after the old process stops, and it wants an informed rank in reach for 4 s where the design needs 1 s. Excusing a replaced receiver is sound |
| A starved rank gets two gaps beyond 8 s | Within the contract, which leaves out all time off the core. Random gaps end at 400 ms, and did not show finding 2 |
| A script waits for readmission before it posts | As strict: the wait is bounded and asserted, and the expectations are unchanged |
| Any replacement counts as trouble in the simulator | Weaker: after one, any rank that closes may be reported lost |
| The simulator's deadline for a quiet link, and `told_when_replaced` | Stricter: both exceptions are gone |
| 34 tests with pinned seeds gave way to scripts | Not compared one by one |

# The audit of pushed heads, the new window and borrowed cores

This is a model-made review, by a model that wrote none of the library. It read most of what changed in
`net`, `node`, `protocol/messaging` and `protocol/bulk` since b4cc6e4, and parts of `protocol/health` and the
handshakes. Every run used real processes on 4 to 14 cores of one shared virtual machine.

Chaos never borrows a core, blocks in a page fault or sends from a bad buffer. So a second harness, on the public
interface and not kept here, did those. It mixed sizes up to 9 MB on one tag, with receives that were early, late,
cancelled or too small, lists of up to 400,000 pieces, the C interface, full budgets and 52,000 pending operations.
Busy workers ran tasks that need all of them at once. Ranks were killed, stopped, cut off and reset, and closed or
exited from a task. It caught a planted gap in a head. It had no delay, packet loss or corruption.

| Path, counted at a385d48 | 40 s of chaos | 35 s of the harness |
|---|---|---|
| Heads that met a receive | 388 | 3,274 |
| Heads that were cut short and pulled | 11 | 1,550 |
| Tiles received through a packed copy | 1,630 | 3,693 |
| Turns on idle workers | 197,802 | 34,758 |
| Rival dials, and bulk redials | 291 and 8 | 0 |
| Stand-ins for a thread in a page fault | 0 | 9 |
| Loans of a core | 0 | 52 |

## Findings

| Finding | At | Outcome |
|---|---|---|
| A forked child that joined a node of its own overwrote 124 bytes of its parent's stack, through a cached process id | 3eba23f | Fixed |
| Packed lists had no bound: 100 pending sends of one 16 MB face took 1.5 GB | 3eba23f | Fixed |
| Packed copies of 32 MiB were outside promise 5, and seed 91005 broke `memory_budget` by 0.8 MB | 93b18d6 | Fixed: the limit is 8 MiB, and the rule is unchanged |
| A 1 MB block took 0.4 s, not 0.05 s, when its sender also had a large tile of low priority | 622dfdd | Fixed: 0.03 s |
| Seed 92002 broke `healthy_pair`. A rank woke from an 11 s stop, finished an old readmission, and then heard that the peer had given that session up | a385d48 | The rule was wrong, and was mended. A second model reviewed that |
| Seven of a million simulated schedules break `healthy_pair`. By their traces, six are false losses. In five, a repaired link had begun to deliver without clearing the stall timer: 80070167, 85048193, 87086673, 80060942 and 86118729. The first three need only cuts or corruption. In 85119602, two crossed redials end each other. 85121175 is arguable | a579f4a | Open |
| By reading: a post of over 16 KiB can wait for the address space's lock, behind another buffer's page fault | 3eba23f | Narrowed, and a [known gap](../docs/known-issues.md) |

## The runs

Each round had 12 runs of chaos, of 30 to 80 s: the default load, hiccups, restarts, 150,000 messages a second,
64 ranks, and both sanitizers. It also had 10 or 11 of the harness, some under the sanitizers, with 1.6 million
operations and no violation. Under the thread sanitizer, the policy was altered to borrow more readily.

| Commit | Seeds | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|
| 93b18d6 | Between 91001 and 91014 | 25,321,084 | 388 | 7.77 s | 1, above |
| a385d48 | 91005, and between 92001 and 92014 | 24,055,667 | 306 | 7.80 s | 1, above |
| 911118b | Between 93001 and 93014 | 22,934,557 | 335 | 7.79 s | 0 |
| a579f4a | Between 94001 and 94014 | 22,928,718 | 344 | 7.78 s | 0 |
| 14efbf8 | Between 95001 and 95011 | 16,175,597 | 318 | 7.79 s | 0 |

The last round was shorter: 10 runs of chaos, without the heavy load or 64 ranks, and 3 of the harness.

Three earlier runs of the harness failed through its own faults. Two freed its state at `exit`, and one timed a
receive whose send was not yet posted. In a fourth, on an overloaded link of 100 Mbit/s, five sends took over its
limit of 15 s and then succeeded. None of these runs found the false loss on a slowing link that a579f4a mends,
or the lease that a woken rank renewed too soon, which the simulator found and 14efbf8 mends. The harness never
runs an old process beside its replacement, so only chaos checks that.

At a385d48, the complete programs of b4cc6e4's README and C page built and ran unchanged, as did its examples
that need no MPI. Graph files and parts that fabbdf8 wrote gave the same digests, in all seven shapes.

## The tests that had been changed

| Change | Judgement |
|---|---|
| Chaos keeps its blocks out of the memory that it charges | Sound. It caught a planted leak of 64 KiB a tile after 9 s |
| The bulk tests expect the receiver's verdict, and one about a paused receiver is gone | As strict: the deadline is the same, and a script sweeps that case |
| `StallTimer` excuses attempts up to 5 s, not 5.6 s | That is the contract's bound, and a new test covers the rest |
| The scripts' tile is 256 KiB larger | As strict: 200 KB of it is still pulled |
| The grouping pause may last 1 ms, and the placement tests are new | They follow documented changes of design |
| The window's tests run the real puller and supplier | Wider, but weaker in two ways: the urgent share may be 6% lower, and two tests bound the median queue in place of the mean |
| The tests of borrowing skip on a busy host | Such a host checks no loan |
| The simulator scales its SYN limit with the job, and keeps short turns apart from hiccups | Loosened after seeds failed. Both are new kinds of fault, and the old ones are unchanged |
