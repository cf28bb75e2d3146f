# The failure detector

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
