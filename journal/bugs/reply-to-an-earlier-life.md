# A restarted rank's call got the answer to its predecessor's

**Found** by two model-made tests, of the message core and of the clients. A rank asked for the square of 5 and was killed. Its replacement
asked for the square of 7, and got `ok` and 25. After a pause and a `readmit`, a reply to the failed call waited for ever, and so did every
later drain of the server.

**Cause.** Each process numbers its calls from 0, and `reply` sent to that number in whichever session was open.

**Fix.** A reply belongs to its request's session. Each peer has an *epoch*, which changes when a session ends or begins. A subscription's
message keeps the epoch that it came in, and the engine fails a reply with any other. Nobody hears of that failure, since the caller has had
its own. The request is bound in the same way, to the epoch before its receive was posted. Otherwise a readmission between the two posts
would have it served for a receive that has failed.

**Not chosen.** Numbers that no other life uses turn the wrong answer into the hang. A check on the posting thread leaves a window in which
a stalled thread writes into the next session.

**Cost.** Requests and replies go through the engine, and never by the express lane or as urgent copies. A chain of 20,000 calls on loopback took 63 to 71 us
each, against 50 to 56 (three runs each in turn, on two cores of a busy host). Other messages pay one test of a flag.
They have [got their lanes back](../what-a-record-and-a-call-had-lost.md) since.

**Test.** `CallOf.AnEarlierLifeGetsNoReplyAndHoldsUpNoDrain` failed before.
