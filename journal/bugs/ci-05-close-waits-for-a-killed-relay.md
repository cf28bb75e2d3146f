# A test of a stopped relay waited for a `close` of up to 19 minutes

**Found.** By repeats of the timed tests. `AStoppedRelay.IsLeftInTheMiddleOfAChunkWithoutWaitingForItsTimeout` left a rank
unfinished after 120 s, and did so again in 2 of 500 runs.

**Cause.** The test sets `peer_timeout` to 1,000 s, so `close` may wait 1,133 s. Its ranks closed just as the stopped relay was
killed. A debugger showed both stuck ranks in `close`, after all their checks. The one whose sockets were listed had no connection
left. Why it had not noticed the crash was not traced. The wait is within the bound on `close`, but is longer than it need be.

**Fix.** In this test the ranks stay once they have made their checks, and are then killed, as in the test beside it. It no longer
closes a node. `ARelayThatIsLostMidwayFailsNoGet` shares its code and still does, at the default timeout.

**Cost.** None.
