# The first fix of refused posts gave wrong messages

**Found.** By a model-made test of the fixes: see ../finds/exits.md. Finds 1 to 5 all put a message
into the wrong receive at the limit on operations.

**Cause.** A post that did not look like a repeat was taken to follow the refused one, and a
placeholder went first. That guess was wrong after a new session, a cancel or a change of buffer.
Repeats could also pass each other.

**Fix.** Nothing is guessed. Where the place that is meant is not certain, the channel is revoked
with that cause.

**Test.** `AtTheLimit.*`, and the five scripts in tests/faults/exits. They now accept the right
message or a revocation, and nothing else.

**Cost.** A gap still outlives a session or a cancel, so the next post on its tag revokes the
channel where it could have gone on.
