# Checking the promises on real processes

The checker was written by a model that did not write the library, from the contract and the public
headers, before the library could be linked. The library's source was read only afterwards, to find
the causes of violations.

## How two ranks agree on what must arrive

A checker can call a message misplaced only if it knows which receive was meant for it.

| Option | Outcome |
|---|---|
| A fixed script on every rank | Falls apart at the first loss, when the two ends stop at different places |
| Free-running streams, with an id in each payload | Messages under 8 bytes carry no id, so they can only be counted. Constant traffic also hides a message that moves only when the next one pushes it |
| Plans (chosen) | An exchange is a pure function of one id, which the sender passes on. Each receive knows its message, even an empty one, and any slip shows as wrong bytes |

Subscriptions, offers and source sets get no notice, so those messages carry their id. All callbacks
run on one worker, in queue order. That lets a rank drop the pending halves of a session's plans when
it sees the loss, before it readmits. Other threads post beside it, each for its own tags, and
the worker waits for them before it readmits or closes ([audit.md](audit.md)).

The record is a shared mapping with one 64-byte entry for each operation, written before the post and
finished in the callback. It takes no system call and survives SIGKILL. Completion times come from a
wrapper around the ready queue, not from the library's `ready_at`. Whether a loss was justified is
worked out from the list of faults, not from the library's reasons.

## Flipping bits without root

| Option | Outcome |
|---|---|
| nftables payload mangling | The kernel refuses it in a user namespace (EPERM) |
| A TUN device | `/dev/net/tun` had mode 0600 on the test machine, so an ordinary user could not rely on it |
| A TCP proxy | Not built: it turns a refused dial into an accepted one, which changes what is tested |
| A route into a dead-end veth pair, a packet socket and a raw socket (chosen) | In a 2 s trial under a TCP stream of zeros, 36 flipped bytes reached the application and the longest stall was 20 ms |

## Checks that were wrong

Each was replaced by a narrower one, and the doctored histories cover the new form.

| The check | Why it was wrong | Now |
|---|---|---|
| No send succeeds after its receiver's replacement is known | A confirmed send may report late, behind an earlier one | The old process must have taken the message before then |
| A receive from a set fails when any source is cut off | The source had left, so nothing waited for it | The time from `left` to the next event does not count |
| `peer_lost` needs a `lost` event | A rank that left and came back gives `ready` | Either will do |
| A collective fails only if members are apart | Its own process had been replaced | That counts too |
| `on_room` is queued when `close` returns | It is not a completion, and follows the copies' callbacks | It must still run exactly once |
| Memory stays within the budgets plus 32 MiB | 38,000 of the process's own pending operations took about 25 MiB, with the workload's share | 16 MiB, plus 1 KiB for each |
| A send to a subscription waits only on its own pair's faults | A stopped rival's half-arrived message holds its room | Up to 10 s of each rival's outage does not count |
| A receive from a set that fails involves all of its sources to the end | It had matched one, and waited only for that | As for one that succeeds, if the size in its completion is that of a failed send from the source that it blames |
| A peer's `readmit` that fails excuses a loss only if it failed before this rank's succeeded | It timed out 21 ms afterwards, with the acceptance on its way | Up to 0.3 s afterwards, if it was pending by then and timed out, with no success since |
| An operation posted before a replacement starts names the dead process | The two times came from different clocks | Not if it was posted within the clock error of that start, and after a readmission |

Two alarms came from the workload, and the checks stayed. It reused a revoked channel id after 2^19
plans, and its any-source receives fell 20 s behind their senders on an overloaded machine. So did
its subscription and offer handler, once those receives were relieved: each takes 8 to 64 messages for
one pass of a worker that was up to 0.9 s behind. More receives only moved the limit, so senders now hold
back at 64 pending sends to a peer's services.

## Can it catch anything?

Ten bugs were planted in a copy of the library, one at a time, and each was given one run of 5 to
35 s on 6 or 10 ranks.

| Planted bug | Caught by |
|---|---|
| A record's checksum is not compared | `right_bytes` |
| A chunk's checksum is not compared | `right_bytes` |
| The early budget admits everything | `memory_budget` |
| A written send fails as `not_delivered` | `not_delivered`; a first run of 20 s with another seed missed it |
| The timeout is halved | `healthy_pair` |
| The timeout is doubled | `error_deadline` |
| One early arrival in 50 is confirmed at once | `no_false_success`; at one in 1,000, a run of 5 s missed it |
| A lost peer's early arrivals are kept | Missed at first, then `right_bytes` and five more |
| A cancel spares the later receives | `right_bytes` and four more |
| A receive completes ahead of an earlier one | `receive_order` |

The miss was a gap in the load. Receives came at most 2 s late, so by the time of a loss no early
arrival was left. Two lanes now lag by 6 to 8 s.

## What it found in the library

| Seeds | Violation | Cause |
|---|---|---|
| 5; nearly in 17, 20, 29 | Sends failed 11.7 s after a one-way cut that began during a short pause | The waking peer acknowledged frames from before the cut, which restarted the clock |
| 2, 6, 10, 28 | A `readmit` across a cut took 10.0 to 11.2 s | News of the peer's restart reset its deadline |
| 20, 32 | A barrier's root never completed; a receive from a set outlived a killed source by 31 s | Such a receive survived a source that left and came back, so a step of the barrier went to the new process |
| 11 | A cut was noticed after 14 s, at a load average of 700 on 32 cores | Probably this: a turn of the control thread counts for at most 300 ms of the timeout, and completions came 1 to 4 s apart |

The first three are fixed. A seed replays the faults but not the timing. No run found wrong bytes, a
duplicate, a false success, disorder, an old incarnation accepted or a healthy pair lost. Four runs
of 100 s under the sanitizers (two under address and undefined, two under thread) reported nothing.

## Separate machines

Eight virtual machines of 4 cores, MTU 1500, 4 ms round trip, 1 ms of jitter and 0.5% loss, at commit
cbd2d32. Two jobs ran side by side for 285 s through the same 16 faults: five partitions and a
one-way one, three pauses of 4 s and two of 12 to 13 s, four power losses and a kill.

| Ranks | Operations | Slowest error | Violations |
|---|---|---|---|
| 8 | 2,308,001 | 6.59 s | 0 |
| 16 | 1,793,826 | 6.79 s | 0 |

That is the verdict after two checks were corrected. The first verdicts had 5,691 and 908.

- 29 were `error_deadline`: a receive from a set had matched one source and was waiting behind a tile
  when another source died. A successful one now involves the others only until its message is sent.
- The rest were `no_hang`. A 156 MB tile took 33 s, about what Reno's formula gives at that loss, and
  the contract allows it. The records were judged with `--slowest-link 4000000`, which makes that rule
  much weaker while large messages flow. `--largest` keeps it strict; [audit.md](audit.md) has that run.

## After the fixes

Seeds 51 to 58 ran for 110 s each at commit 378cbbb, with `--messages 12000 --bytes 150000000`, on 3 to
18 ranks and a heavily loaded host: 17,130,815 operations, 574 faults and 0 violations. The slowest
error took 6.87 s. [audit.md](audit.md) has the later and longer campaign.

## Soak

25 minutes on 10 ranks at 3,000 messages a second, before the fixes: 9.2 million operations, 2,496
restarts and no violation. Rank 0, which was never restarted, kept 49 to 54 descriptors and a median
send of 153 to 233 us. Its memory was not level: 5.6 MiB at first, 8.2 MiB after 6 minutes, and then
about 2 KiB more each second, to 10.5 MiB.

A node then remembered every revoked channel with its reason ([revocations.md](revocations.md)), and this load revoked about 2,600. With revocations
and collectives taken out of the load, an 8-minute soak grew by under 1 KiB a second for 400 s, and
then by one step of 0.5 MiB. So revocations probably explain much of the growth, and the rest is not
explained.

The hour's soak is on [the performance page of 0.1.0](performance-of-0.1.0.md#soak). It grew by 2.7 MiB in its first 25
minutes and by 0.15 MiB in its last 15, in steps. That looks like pools reaching their peaks, plus 16 bytes for each
revoked channel, but no heap profile was taken. The checker then ran for over four minutes without a verdict: two
checks went through every send once for each of 6,620 processes, or each loss. Gathering those once brought it to 76 s.

## Faults of single connections

They are a mix of their own, `--faults connections`, so that the default still needs no nftables and its seeds draw what they did.
Each fault counts the packets that it hits. In the first four runs every form hit some, except the plain reset, which drops none.
Rules lie on one host only, so a drop on the way out is seen by the sender's kernel, as with a real local firewall.

Such a fault may doom nothing, so `error_deadline` cannot judge it. `no_stall` takes a send and its posted receive. The records hold no
progress within a message, so other completions stand in for it, and for a tile only other tiles. It does not cover subscriptions, offers or `readmit`,
which have only `no_hang`.

78584e8 had no such rule. Its first form started the count again at the end of the fault for every message, as the simulator does, and a model-made review
called that too weak. The promise is that repair which makes no progress fails within 10 s. The fault's end lets announcements and chunks through, which is progress
that the records cannot show. So a tile that is stuck for 9 s and then flows for 3 s breaks no promise, and a count that ran on would flag it. That does not hold
for a message of up to 1 KiB, the workload's least `eager_bytes`, with no larger one before it on its tag: its progress is its arrival. For those the count now runs on,
with 1 s for the round trips that a full budget adds (`Checker.TheEndOfSuchAFaultIsProgressOnlyForWhatTakesSeveralSteps`). A stall of a larger message that spans
the fault's end can still last for almost 20 s unflagged. The faults of 11 to 14 s are there to show such a stall before they end.

| Library | Runs of 60 s, at 3,000 messages a second on a loaded host | Violations |
|---|---|---|
| The release, with this tool | Seeds 9302, 9304, 9306, 9308 | 87 of `healthy_pair`, and 3 of `no_stall` |
| With the fixes | Seeds 9101 to 9106, 9108, 9110 | 0 |
| The same, with a timeout of 30 s | Seeds 9201 to 9203 | 0 |
| With later fixes | Seeds 9402 three times, 9404 to 9406, 9408, 9502, 9504 | 1 of `no_stall` |

In that one, a tile whose new connections were never answered failed after 10.5 s, while records went on passing. It did not
show again with its seed.
Its cause was found and mended: `FlowFault.CallsWhoseCallerIsNeverHeardFailATileInTime` tests it.

## The runs of 0.4

All were model-run, on a machine of 32 cores that other work kept busy. The commit is 22f79a1b unless another is named.

### The default faults

| Seed, ranks | Default load, on 4 cores beside two soaks | A quarter of the load, there | Default load, beside one soak |
|---|---|---|---|
| 101, 7 | 1 `error_deadline` | Clean | Clean |
| 102, 19 | 1,533 `error_deadline`, 118 `no_hang` | Clean | 1,628 `error_deadline` |
| 104, 18 | 7 `error_deadline`, 349 `no_hang`, 2 `sticky_failure` | 52 `error_deadline` | Clean |

The first column was not traced. Its runs had about 2.5 cores. 3653caf, from before that evening's work on speed, also failed seed 102 there: 704 `error_deadline` and 8 `sticky_failure`.
The other kinds of faults ran with seeds 106, 107, 109 and 110.

- **Seed 104.** Both pairs were cut and had logged a detour, over which 722 and 274 operations completed. The peers were then killed, and the errors came 3.5 and 4.2 s later. The checker
  counted from the cut. One block of 256 KiB had been posted at both ends for 5 s by the kill, which is not explained.
- **Seed 102.** All 1,628 crossed a cut or a mute with a detour, and none is a late error. Only 6 are sends to a subscription.
  - 1,321 are rank 1's, with rank 0. That rank was stopped for 4.7 s of the cut, posted most of their receives 8 to 10 s after the sends, and was then killed. The 1,090 still pending failed 7.1 s later.
  - 307 are sends of rank 9, which was muted to all but two ranks. Ten waited for their receives. The other 297, to rank 10, ended only after the mute, most of them over 8 s after their receives were posted.
    Only small messages passed in those 8 s. That is not explained, and a detour should take 3 to 5 s. A second cut, of rank 10 from seven ranks, began 2 s into them and may have broken the route.
  - Rank 0's subscription, of 256 KiB, was sent 6.3 MB and handled 1.7 MB before the kill. It was behind before the first fault. Its handler ran up to 1.8 s after a message had arrived, and while the rank ran,
    it never went much over 2 s without taking one. A wait of 20 s is 13 s until the kill, with the stop, and 7 s until the error. So the likely cause is overload: a slow worker held the room, and small messages
    waited in line behind large ones. The records do not show who held the room, so half-arrived messages may have held some, as promise 5 allows.

The checker was left as it is. It should leave out the time for which a cut had a third rank to relay.

### Views

Before these runs, the `lost_host` of `chaos views` killed its process where the keeper could see that. Work resumed in 0.07 to 1.5 s, so the limit of 12 s tested nothing.

The first soak (3653caf, seed 11) ended after 42 minutes with two violations.

- `views_go_on`: a view took 35 s. A job of 64 ranks had been started on the same cores by mistake, and a round took 3 s. That is the likely cause.
- `retires_the_fewest`: rank 5's link to rank 2 died, and a second later rank 2 was cut off. The cut healed just as the keeper decided, and it retired rank 5. That pair had had no route for 9 s,
  so the rule now accepts either end of a victim's dead link, but not both. A second model read that change. The same seed then ran for an hour with no violation.

Seed 111 later showed the like with no dead link. A mute of rank 0 healed after about 9.1 s, and rank 3 was retired. Presumably the others had just reached rank 0 again, which left a tie.
That is a known issue. An untried cure is for `Arbiter::gaps` to wait once more if any rank has just regained a peer.

With relaying turned off by `LANDFALL_MAX_SOCKETS=32`, `--dead-links` breaks `takes_a_detour`, `resumes_in_time` and `retires_the_fewest`, as it should.
The simulator caught the seven planted bugs of views and `take-no-detour` at 3d04998c.

### The large scenarios

`the_seismic_graph_outlives_dying_links` ran once, with 256 ranks and 2 million tasks on 16 cores. It took 75.9 s with 5 of 474 links dead and 81.0 s with none, and both digests were right.
That is short of the two minutes that were asked for, and [shared cores hide stalls](routes.md#the-seismic-graph).

`two_hosts_and_then_rank_zero` has 64 ranks, and asks for 8 cores. Times are seconds until work resumed, with the reading in brackets.

| Cores | Agents | A host, with a spare | A host, without | Rank 0 | |
|---|---|---|---|---|---|
| 8 | Yes | 9.55 (0.17) | 9.64 (0.19) | 1.26 (0.54) | Holds |
| 8 | No | 9.58 (0.16) | 9.74 (0.16) | 1.24 (0.48) | Holds |
| 4, while the 256 ranks ran on others | Yes | 15.34 (0.30) | 13.19 (0.38) | 5.01 (0.82) | Too slow. Not traced |
| 4 | No | 10.14 (0.29) | 9.99 (0.34) | 2.57 (1.06) | Holds |
| 4, at 278b6d2 | Yes | 10.25 (0.34) | 10.27 (0.32) | 2.79 (1.25) | Holds |
| 4, at 278b6d2 | No | 10.16 (0.32) | 10.15 (0.38) | 2.56 (1.16) | Holds |

## The runs of earlier versions

[audit.md](audit.md#the-audit-of-pushed-heads-the-new-window-and-borrowed-cores) has their seeds and settings.

| Where | Commit | Length | Operations | Faults | Slowest error | Violations |
|---|---|---|---|---|---|---|
| One host, the default load, 5 seeds | 14efbf8 | 6 min in all | 10.1 million | 180 | 7.79 s | 0 |
| Only hiccups | 14efbf8 | 60 s | 2.4 million | 10 | No peer lost | 0 |
| Only restarts, 2 seeds | 14efbf8 | 2 min | 3.2 million | 91 | 4.37 s | 0 |
| 150,000 messages a second | a579f4a | 30 s | 5.8 million | 11 | 7.78 s | 0 |
| 64 ranks | a579f4a | 50 s | 1.7 million | 41 | 7.76 s | 0 |
| Under the sanitizers, with a lighter load, 2 seeds | 14efbf8 | 90 s | 0.4 million | 37 | 7.77 s | 0 |
| 8 machines, with a lighter load and tiles of up to 15 MB | a579f4a | 85 s | 0.7 million | 4 | 7.84 s | 0 |
| 8 network namespaces on one host, at MTU 1500, with 0.5% loss and no added delay | e6b0106 | 5 min | 2.4 million | 21 | 6.84 s | 0 |
| 8 machines at MTU 1500, with 4 ms round trips, 0.5% loss and tiles of up to 15 MB, two jobs | 5f5a3b3 | 5 min | 5.3 million | 12 | 7.07 s | 0 |

With 20 ms round trips and 2% loss, half of that last load is over four times what the busiest rank takes
in. Its queues then break `no_hang` wholesale.
