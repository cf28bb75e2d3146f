# Slowness was taken for a fault

**Found by** `DenseStart.OnTwoCoresLosesNobody`, which failed in half of its runs on some hosts.

**How it showed.** Healthy ranks lost each other with "the handshake was not answered, although a later call was", "the
connection could not be written to" or "handshakes get through, but data does not". The host of this work passed on two
cores, so the same 256 ranks were run on one, with a log of every dial, fault and loss. The old code failed all 9 such runs.

**Causes and fixes.** My first guess was that three false faults had added up. Nearly all losses had only one.

| Cause | Fix |
|---|---|
| One fault and a long silence lose a peer. But "silence" was how long it had been *suspected*, and among busy hosts every proof is over 2.5 s old when it comes | Any newer proof ends the suspicion, and a new one begins |
| A rank hung up on a suspect's connection as idle, although it had frames for it | Only if it is not wanted, or sockets are short |
| The other end's write then failed, and a tick called that a fault before the `hang_up` had been read | A close is left for reading to find |
| The next connection counted as having overtaken the one that was closed on purpose | It does not |
| A turn serves 24 ready sockets in order, but the listener takes 32 callers in one. So a rival's challenge passed the answer to its first dial by up to 9 s | With slow callers about, a challenge joins the back of the ready sockets |
| A turn made 128 dials, which took seconds, and the process did not vouch for itself meanwhile. Every pair dialled both ways | 8 dials in a turn, and each step of a handshake vouches |
| Every rank searched for survivors among suspects whose proofs were only late, which made them later | It searches only among those whose proofs have stopped |

Sending the busy signal to a caller that has been silent for 15 s was tried too, and taken out: it told strangers more
than a challenge, and was not the cause of any loss.

My first version excused every `hang_up`. Fresh schedules then showed a peer that gave up each handshake just after this end
had accepted it, so that no fault was ever counted. Only a connection that the peer has synced on is excused.

The test passed 20 runs of 20 on two cores. On one core it passed 2 of 4: no connection is blamed any more, but there the
heartbeats alone take half of the core, and a proof can be over 7.7 s old when it comes.

**Still open on one core.** With 400 ranks, healthy peers are lost with "no answer" for 7.8 to 9.9 s. I tried to have the clock
slow down with the host: a gap in which the process hardly ran counted for 0.2 s at most, not 1 s. Ranks were lost all the same, and
errors under a CPU quota came after 14 to 24 s, not 11 to 20 s. Presumably most gaps are short, and add up along a proof's way.
A rank cannot tell a peer that waits for a core from one that is stopped, and must fail the second within 10 s. So only less work
for each rank can help, and for any amount there is a crowd that exceeds it.

**Tests.** `DenseStart` itself, and `FailureDetectorTest.BeginsASuspicionAnewWithEachProofThatComesLate`.

**Cost.** A rank that dials 128 peers at once takes 16 turns over it. On two cores the test took 20 to 24 s, against 22 to 24 s before.
