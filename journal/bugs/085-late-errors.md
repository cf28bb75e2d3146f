# Errors that still come after 10 s

**Found by** the simulator's fresh schedules, and by model-made tests of a changed address and of a CPU quota.

| Fresh schedules that break a rule | Before | After |
|---|---|---|
| 100,000 ordinary ones | 15 | 13 |
| 20,000 of flows | 311 | 19 |

Other fixes, among them the new `join`, lie between the two columns, and [the rule for flows changed](080-faults-of-single-connections.md)
too. Of the 13, two errors took over 10 s and ten took 8 to 10 s. One was a loss after a fault of 6 s, which the checker did not excuse.
Of the 19, two kept one socket too many, and the rest were late.

**Mended.** A sender dated a tile's stall from 0.5 s before its receiver's first retry, which comes after 1.2 s. The retry now
says how long the silence was. With a receiver that pauses meanwhile, the error came after up to 9.0 s. It now takes 7.8 s, or
up to 8.6 s if the pause begins just before the retry that would decide.

## A second pass

I sorted 21 failures of 20,000 schedules of flows, and 8 of 100,000 ordinary ones, by their traces.

| Cause | Fix | Test |
|---|---|---|
| Only a tile's receiver sees its calls fail. If it was then paused, cut off or closed, the sender began from nothing, and took up to 13.3 s | The receiver reports each fault by relay, and the sender's own calls go on from that time | `Calls.ThatFailForATileFailItsSend...`, `FlowFault.ATileThatCannotBePulled...` |
| A notice of loss had no way to go, although records still passed: 12.4 s on real processes | It is also the last frame behind them | `Calls.ThatFailLeaveNeitherEndWaiting...`, `FlowFault.ALossReaches...` |
| Calls that broke only at the caller used up the sender's sockets, and its "busy" reset the timer, for as long as the fault lasted | Calls that keep failing come twice a second, not ten times | `Calls.ThatBreakOnlyAtTheCaller...`. Real processes have 32 sockets or more, and did not show it |
| A notice that went round a half-dead connection was passed straight back, again for as long as the fault lasted | It never leaves the way that it came | `Calls.ThatCannotReplaceAHalfDeadConnectionOfARing...` |
| If no knock arrives, the kernel holds each call for 1 s, so three faults took 10.5 s. `landfall chaos` found this | A call for a tile that follows a failed one is a retry, as for records | `FlowFault.CallsWhoseCallerIsNeverHeard...` |
| A peer that woke from 6.7 s of silence acknowledged old frames, which wiped out the evidence | One more fault is then enough | `Relays.ThatSwallowDuringALongPause...` |

**Wrong guesses.** I first kept the count of faults across any first acknowledgement. A slow rank was then lost to three resets
that were seconds apart. I also let a report replace the sender's timer, which put the verdict off by the receiver's pause.
Having the receiver announce the attempt that will decide would save 0.3 s more, but a late notice could then lose a peer whose
tile had arrived. So `Relays.ThatSwallowTilesOrGrants...` allows 8.1 s for a pause that begins within that attempt, and 7.8 s otherwise.

One suspect was no bug: ranks with different timeouts fail an unanswered tile in time.

The rule `settles` sampled sockets every 0.3 s, so all samples could fall on a tick's probes. It now takes fewer, off that beat.

**Cost.** One kind of notice. A tile resumes up to 0.4 s later after its calls were refused.

**Open.** The counts fell only by a quarter for flows, and not at all for ordinary schedules, which now have more faults.

| Case | Why |
|---|---|
| One small frame crosses on each new connection | That is progress, and cannot be told from a string of hiccups. It was the commonest cause that remained in the seeds that I read |
| A second fault hides the attempt that would decide, or takes the only relay | Without that attempt it could be a hiccup and a slow peer. Most ordinary ones end between 8 and 10 s |
| Large packets are dropped while records come the other way | The simulator no longer shows it. On real processes at 800 kbit/s, 1 of 40 runs took 10.8 s, and none of 20 before [a wait behind records stopped counting](088-hiccup-on-a-slow-link.md#three-more-false-losses). Older frames are acknowledged late, behind those records, and that counts as progress. Not counting it would time a hiccup from before it began |
| A replacement cannot finish its `join` over a bad path | It answers, so others wait for it until its `join_timeout` |
| A sender's host changes its address | Until it sends, it is a live peer that has not posted, and a tile needs 5 s of failed calls after that. So no timer can meet 10 s from the receive. Losing every rank that cannot be called would lose pairs whose records pass, and every host that limits SYNs. The sender would have to dial the tile's connection, which was not built |
| More bad paths than sockets | Each path needs two failed attempts, 5 s apart, and each holds a socket for 0.5 s. So 10 s have room for at most ten paths a socket, and any judgement of the untried ones loses healthy peers |
| Noise on a very slow link | A record of 100 KB takes 40 s at 2,500 B/s, and has one checksum |
| A tenth of a core | The threads that judge wait for the quota too |

## A small CPU quota

Six ranks with 32 busy threads each shared a tenth of a core, and their errors came after 10.7 to 19.8 s in two runs. I tried
counting every gap of the health thread, and none as a pause. They then came after 10.3 to 15.7 s, so none was in time, and a rank
would lose its peers whenever it had itself been stopped. In another run of the unchanged code, verdicts on a silence of 8.0 to 8.5 s reached the
ready queue after 11.1 to 12.5 s.

A verdict cannot come before about 7 s, or a hiccup would lose a peer. The health thread and then the control thread must each get a
turn in the 3 s that remain, and the kernel stops them along with the threads that have spent the quota. Landfall can take them out of that
group only with privileges, and does not lower the program's threads unasked. For any margin, some quota's wait exceeds it.

## A third pass

I read the faults of 29 late schedules of flows. About half have a path that passes each new connection's `sync` and
one header. Announcements then cross one by one, and only afterwards does a tile's timer begin. I found no small rule for that.
The errors that come after over a minute belong to ranks with a timeout of 60 s, and are in time.

**Large packets that are dropped while records come the other way** were late in 3 of 60 runs on a busy machine, by up
to 1.6 s. I logged three more such runs. The sender hears its peer, so only the peer calls, and each attempt takes 2 to 3 s
through the link's queue. The first new connection's `sync` acknowledges older confirmations, which wipes out the first
fault, so four attempts are needed. Keeping that fault would also keep the timer's early date on a slow, full link, and would
lose a slow rank to one reset fewer. Both lose healthy peers, so I built neither.

**Large seed 7000074** is late at a slow rank with 24 sockets, whose paths to 64 hosts are cut one way. That fits
the case of more bad paths than sockets. I did not find which change took it from 8.6 to 12.2 s.

**The 8.1 s of `Relays.ThatSwallowTilesOrGrants...` stay.** A pause that begins at 5.5 s is a suspicion only 2.5 s later.
To decide by 7.8 s, the sender needs a second, shorter kind of suspicion, or the deciding attempt must fail within 0.2 s,
which loses peers on a longer round trip. I built neither.

Of 39 healthy peers that a million schedules lost, about half were in jobs with a rank that waits over 0.5 s for each turn.
Most of the others that I read had a long fault, or two close together. In three schedules a rank closed and was replaced
before the news had reached a peer, which then heard `lost` and not `left`.
