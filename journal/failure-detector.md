# The failure detector

[end-to-end-evidence.md](end-to-end-evidence.md) has since changed what counts as a probe's answer, and as a fault.

## The problem

0.1.0's detector asked more questions when answers were slow: a late dial raised a doubt, and a doubt
caused more dials. With 512 ranks that all hear from each other, healthy jobs died in 4 runs of 10. It
had 19 fields a peer, and its bound had exceptions: 208 s for one cut link between quiet ranks, and
13 s when more peers stopped than a rank had sockets.

## The design, as it went to the model checker

Times are for the default `peer_timeout` of 6 s.

**A thread of its own** runs the detector and owns the listener. A dialler speaks first, with one byte
that gives its purpose, so the listener can use `TCP_DEFER_ACCEPT`. The thread keeps health
connections, passes the others to the control thread, and says "busy" when there is no socket for them.

**Is it running?** Each rank keeps connections to 8 fixed neighbours, whatever the state of its
sessions with them, and sends each a heartbeat every 0.4 s. A heartbeat has the age of the newest proof
of every rank, a timestamp, and an echo of the last timestamp read with the time it was held. The reader
dates the heartbeat at its own echoed timestamp plus the hold, which is never later than the truth, so a
buffered heartbeat proves nothing new. Ages round up. News of a replacement goes ahead of any heartbeat
on a connection, and an age counts only if both ends mean the same incarnation. A handshake is a proof
too. A rank without a proof for 2.5 s is *suspected*. Suspects are dialled directly: the awaited ones at
8 a second, and those between this rank and the next unsuspected one in rank order at up to 200 a
second. A rank replaces each missing neighbour with a random running one.

**Does the path work?** Each address of an awaited peer gets a bare TCP handshake every 2 s, at a fixed
phase. An unanswered one is repeated every 0.25 s as far as a fixed total rate allows, and in any case
once 5.1 s after the first. A round trip on any connection counts too.

**The verdict.** An awaited peer is lost when either proof is 7.7 s old, counted from no earlier than
the start of the wait, on a clock that leaves out this process's own pauses. A broken connection and
then four refused dials prove a crash at once.

**Does data get through?** Waiting is never evidence: not in a dial queue, an accept queue or a full
socket. Faults are: a reset, a corrupt frame, a failed dial, or TCP retransmitting twice in a row with
no answer. Each is followed by a new connection. A peer is lost when, with no progress in between, an
attempt that began 5.6 s or more after the first fault fails too.

**Loss is mutual.** The rank that ends a session sends a notice, which each hop passes to the neighbour
that gave it the newest proof of the addressee. It is repeated until acknowledged, while the addressee
is not suspected.

**Leases.** A receive completes only while the proof of the sender's incarnation is under 4 s old, on a
clock that includes pauses. The first proofs date from the start of `join`. After a lapse, a new proof
renews the lease only when every rank that has not left has a proof under 4 s old, or after 1 s more of
running. A proof of a rank brings all the news that it had then. A replacement's `join` returns when
every rank has acknowledged it, or 4 s after the last acknowledgement. A refused call is no
acknowledgement.

**Leaving.** Departures travel in the heartbeats. A closing rank exits when a rank that stays, or a
closing one of a lower rank, has echoed a heartbeat with all its news; or when every other rank has left
or refuses its calls.

## Weighed and not built

| Option | Why not |
|---|---|
| Datagrams: one signed ping to each awaited peer | One proof instead of two, and no descriptors. But sites open TCP ports for Landfall and no others, a datagram's path is not TCP's, and 1,000 ranks on one host would trade 500,000 a second |
| A second listener for health | A hosts file gives a rank one port, so released programs would break |
| Flooding loss notices | A quarter of 512 ranks cut off makes 49,000 of them. Routed along the proofs, each costs about four hops |
| Asking every awaited suspect at once | On a starved host everybody is a suspect, and that is the old storm. Searching only the gap above oneself costs nothing while neighbours answer |
| Raising the soft descriptor limit | `ulimit -n` lowers the hard limit too, so scarcity has to work anyway |

## What changed after that

[model-checking.md](model-checking.md) has the six flaws that spin found. The largest was in the leases:
one that never quite lapsed skipped the settling second. Now a proof counts only up to the oldest proof of
the whole job, or once it has settled, and there is no lapsed state. These came from tests:

| Found | By | Now |
|---|---|---|
| A dial that was silent for 2 s was repeated. The acceptor took the hang-up for a fault, and 256 ranks on 2 cores lost each other after 14 s | `DenseStart` | A silent dial waits, with TCP keepalive. Whoever gives up says `hang_up` or busy |
| At 250 kbit/s behind a 4 MB queue, heartbeats wait 10 s behind one tile | `SlowLink` | A steady flow is worth a proof 1.5 s old, but only while probes go unanswered too. Without that condition a stopped sender took 11.4 s to notice |
| One write across a one-way cut passed for a flow: 12 s | Seed 195 | The flow must have lasted 1.5 s |
| Ranks start together, so they beat together and each hop took a whole period | The `settles` rule | Each connection has a random phase |
| Two survivors turned each other away, because their own searches had every socket | `Crowds.TwoSurvivors` | A caller pre-empts a search |
| A starved rank with three probe sockets lost healthy paths that it had not got round to | 21 of 200 large schedules | A probe that waits is no evidence |
| Any heartbeat counted as a proof, so neighbours never lost a rank whose control thread was stuck | [audit.md](audit.md) | A rank vouches for itself only up to the start of its present turn |
| Periods were counted in ticks, so a rank that ran for 30 ms in 4 s never spoke | The same | They follow the clock |
| A lack of descriptors was "never evidence", so a leak in the application hung the job | The same | It is a fault that names the limit, after idle connections have been given back |
| A pause hid the start of lasting noise, and its first acknowledgement restarted the clock: 10.5 s | Seed 20488 | Suspicion starts the clock, and the first progress does not stop it |

Wrong guesses:

- That attempts which fail at once could be judged after 5.1 s instead of 5.6. Eight of 60,000 schedules
  then lost a peer to a flipped bit just after a hiccup. The rule went the other way: they get 6.6 s.
- That a rank which wakes could be made to wait 1 s before it trusts the whole job's proofs. One that is
  paused again and again then never receives anything. It waits 50 ms, and a replacement's `join` needs one
  acknowledgement at least.
- That the health thread should accept every connection. It then costs each a wake-up. The control thread
  accepts, and health looks once a tick, or takes over when sockets are short.

## What it costs

`all-pairs` on 512 ranks and 16 cores, against 0.1.0 with a timeout of 60 s, three alternating runs each:

| Commit | Seconds | 0.1.0 |
|---|---|---|
| The first that passed | 5.7, 6.2, 6.7 | 4.1, 4.3, 4.4 |
| The control thread accepts, ticks visit only active connections, and the first messages ride on `sync` | 5.7, 6.0, 6.0 | 4.4, 4.5, 5.2 |
| 251d7d9, 21 runs, each with the right digest | 5.0 to 8.1, median 5.9 | 3.9, 4.1, 5.0 |

With 32 ranks on a core, whatever a rank does by the clock is multiplied by 32. The health thread's 0.2% of
a core is 6 to 8% of that machine, and 0.1.0 at 60 s does a tenth of its periodic work. In one profile of the
timed part, health had 1,200 of 12,700 samples, the movers 700 more than in 0.1.0, and the control thread 900
more. A second design, such as a handshake of one round trip, has not been tried. Nor has the yardstick of a
paced connection to each awaited peer been run beside it.

At 1,000 ranks on 32 cores the gap is wider: 15.6 to 16.7 s in three runs, against 8.1 to 10.1 s.

An idle rank that awaits 511 addresses took 2.4 to 2.9% of a core at 1c54425, with 10 standing sockets and 255
probes a second. With 16 awaited it took 0.41 to 0.44%. The aims were 2% and 0.3%, and the host was not quiet.
The next thing to try is a probe that skips the socket options and the epoll registration.
