# A replacement's multicast got the tile that its predecessor had asked for

**Found by** a model-made test of the collectives: 804 of 18,000 receives, with a scheduler that reorders jobs.

**Cause.** The channel was revoked only by a job. Another job, answering the old process, could run after
the readmission and before that one. The new process counted its private tags from 0 again, so they matched.

**Fix.** Three things, each of which closes a different gap.

- The node itself revokes the channel when a peer fails one of a collective's posts.
- It also raises an alarm, after which the collective posts nothing more. This covers a predecessor that
  closed, where the guard must not revoke.
- Private tags carry the generation, for a step that is pre-empted between the alarm's check and its post.

A receiver's guard now covers the root too. Without that, a root that was lost and readmitted between two
steps would have left the receiver waiting for ever.

**Test.** `LateSteps.GiveAReplacementNothingThatItsPredecessorAskedFor` fails without the fix.

**Cost.** A member that is lost in the instant between a collective's last message and its callback now
revokes the channel, although the collective may still succeed.
