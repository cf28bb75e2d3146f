# Going round a dead link

At 0238eb5 one dead link ended the job. Worse, a rank probed every host that one of its receives named, so a
link that carried nothing could end it too, and a ring of 96 ranks called every host. The reasoning here is
model-made, and the figures come from a crowded machine unless they say otherwise.

## Where the detour goes

Only the last of these was built.

| Option | For | Against |
|---|---|---|
| Forward messages through other ranks' sessions | Chains of any length | A relay would hold messages, so budgets, order, confirmations and readmission all become three-party problems |
| Forward frames over the heartbeats' connections | No new sockets | Tiles would queue ahead of heartbeats, and ahead of records |
| A third rank splices two sockets | The session sees one more repaired connection, and every check stays end to end | One relay only. Each byte is copied twice more |

The relay runs on the health thread, so it needs no worker and delays none of its rank's own records. It reads at
most 128 KiB for a socket in a turn, which keeps heartbeats on time.

## Who decides

Racing every dial over several routes would have needed no state. But a session cannot tell a dead link from a
busy peer, and each slow rank would have drawn its whole job's traffic onto relays. So routes are judged apart from
the data, by handshakes with the peer's health thread, which answers even when the data path is busy. A search
gives no verdict, so the 10 s have one owner, as before.

## What deleting the probes gave

In a ring of 96 hosts, one host now meets 11 others and opens no connection once the job runs
(`routes/a_sparse_job_calls_few_hosts`). The prober's 353 lines went, and with them the detection of proxies.

The probes had hidden a hole. Across a cut of one direction, a rank is still heard, so its proofs stayed fresh for
ever. A proof is now no newer than the first question that is unanswered. The planted fault `believe-a-deaf-peer`
takes that out.

They also gave a verdict in one case that now has none. Seed 13239 swallows a pair's connections in the middle of
the handshake, while heartbeats get round in one direction only. No dial fails, and nobody can say that its call
was lost, so the send waits for 12 s until the path heals. That takes three faults at once.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| 63 ranks sent 841 SYNs to a host that admits 21 a second, where the test allows 756 | Linux repeats a SYN every second. Direct trials stayed open after a search had ended, and a relay went on calling for a caller that had left | All trials end with their search, and a relay looks for a caller's hang-up at each tick |
| In the simulator, at one SYN a second, one of 63 senders lost that host | The host had no socket for its request to call back, and the next request came after 64 relays | Every ninth trial is a call back |
| Seed 586 lost a healthy peer 1.5 s after noise had ended | A refused sender keeps its stall timer while it has nothing to send, and was given up as soon as it had, without a new fault. Shortening that wait only moved the failure to other seeds | After such a rest, a verdict needs a new fault |
| With 10 busy pairs on one relay, 3 were lost for "no room" | Relayed sockets were also counted against the 50 for trials. I first blamed the limit of 128 and the number of flows, and changing those alone did not help | They count only as data. A detour has one flow and a spare, and the limit is 512 |
| Under a sanitizer on a crowded machine, a sender behind its own 10 s queue lost its receiver, once | Probably this: a flow is no proof while a call is ignored, and a knock that was still in the queue passed for ignored. Eight runs without a sanitizer did not repeat it | Only a knock that the peer's kernel has acknowledged counts |
| The simulator's deadline had been raised by 0.5 s for cuts of one direction | Proofs come until the next heartbeat goes unanswered | The deadline is 8 s again, and a verdict takes a heartbeat's proof as 0.3 s older |

## Random schedules

`simulate --count 20000` breaks a rule in 6 schedules before this change and in 7 after it. None is a wrong answer.
Errors fall from 819,960 operations to 808,902. Two of the seven are false losses of a rank in short turns, which is
a known issue. Three are errors after 8.0 to 9.8 s, where the rule allows 8. One holds a socket too many, and one is seed 13239.

## The seismic graph

The target was 256 ranks in 1.2 times the clean time, with 1% of the used links dead and drawn anew every 30 s.
`landfall replay` cannot show that on a few cores: while some ranks wait, the others take their cores, and a stall
costs nothing. So the scenario's tasks sleep. One long graph would hide stalls too, since it gives each rank 32 lanes
and a step would then take a second. The scenario chains short graphs of one lane a rank, whose steps take 60 ms.

With 42 such graphs, it took 125.5 s with 5 of 439 links dead and 124.0 s with none: 1.012 times. With 60, it took
175.8 s and 174.3 s. Five draws at 1.5 s each would have been 1.06. The rest probably overlaps with the waits for gradients.

That scenario is now `sleeping_tasks_hide_no_stall`, and `the_seismic_graph_outlives_dying_links` runs `landfall replay` itself. There, links are dead
from before the ranks join. The sleeping one cuts them once the graph has begun. It also ran once with cuts before the join, with 128 ranks and 12 graphs: 35.1 s either way. These are all the finished runs of the other, on a machine that other work kept busy:

| Tasks | Cores | Clean, s | With dead links, s | Ratio | |
|---|---|---|---|---|---|
| 1 million | 12 | Failed | Failed | | A peer had "no answer for 7.8 s" in each. 1,000 other ranks ran on other cores meanwhile. Not traced |
| 1 million | 16 | 46.2 | 40.2 | 0.87 | Right digest |
| 3 million | 16 | 161.4 | 205.7 | 1.275 | Right digest. During the second half, unrelated namespaces carried 0.03 Gbit/s of their usual 0.97 |

So the job finishes, but the target of 1.2 is not shown. It needs a quiet machine.

## Joining

A dead link between rank 0 and one of its children kept the job from starting, and one between a replacement and any
rank kept the replacement out. Nobody relays before the job runs, so a child reports to a sibling, whose report
already carries every arrival that it knows of. It does not do so when a listed port merely refuses, as for a late
parent: it would then advertise an address that perhaps only its sibling reaches. A replacement asks running ranks to relay.
