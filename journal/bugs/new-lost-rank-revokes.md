# A rank that the others had lost revoked their fresh channels

**Found.** As a lead of a model-made test of the collectives, and then shown on processes.

**How it showed.** Two survivors moved to channel 2. The third rank woke from a long stop, followed the same
recovery, failed its barrier on channel 2, and so revoked it for all.

**Cause.** Revocations are flooded over the heartbeats' connections, which outlive sessions.

**Fix.** The rank that revokes decides. While it is isolated, or may be without knowing yet, it starts no flood and
tells its few live peers through their sessions. A peer that has lost it refuses the session, and one that has not
passes the news on by the same rule. That also covers a stopped host whose ranks still have each other.

| Option | Why not |
|---|---|
| Ignore a revocation whose origin is lost | A rank that had not lost the origin would take it, and its own peers would wait for it for ever |
| Ignore what a lost neighbour relays | The edges of a healed partition have lost each other, and the ranks behind them have not |
| Flood it as a proposal, which any rank in session with the origin seconds | Two stopped ranks second each other, and a later replacement seconds anything |
| Forget a lost rank's revocations when it is readmitted | Its peer may then enter a barrier that it has abandoned |
| Always use sessions | Each revocation would dial the whole job |

**Test.** `LostRank.DoesNotRevokeTheFreshChannelOfTheSurvivors` and
`Revocation.OfRanksThatTheOthersHaveLostStaysAmongThemUntilOneIsReadmitted` fail without the fix.
`Revocation.OfARankThatPausedAndWasNotLostReachesEveryRank` guards what worked before.

A model-made test then showed that each later replacement waited 7.7 s for the lost rank's private revocations. That
rank's count now yields to any other's, and `LostRank.DoesNotHoldUpAReplacementWithItsRevocations` failed before. It
also showed that the one survivor of five crashes never told replacements that it had yet to readmit. A waiting
replacement now outweighs lost ranks that are silent: `Revocation.OfALoneSurvivorReachesAReplacement`.

**A replacement that nobody had readmitted** flooded too, as a model-made test of histories showed: it starts with every peer
live. Now a peer counts as lost to it until a connection of their session has been made.
`UnadmittedReplacement.RevokesNoChannelOfTheSurvivorsUntilOneReadmitsIt` failed before.
`Replacement.DoesNotTakeItsOwnRevocationsForThoseBeforeItJoined` counted on that flood, and now readmits first.

That rule went too far, as another such test showed: two replacements that join together are live to each other with no
readmission, so nothing made them connect. Once the survivor had gone, neither heard of the other's revocations. An isolated
replacement now calls each other replacement that is live to it, once. One that has lost it refuses the session.
`ReplacementsThatJoinedTogether.HearOfEachOthersRevocationsAfterTheSurvivorHasLeft` failed before. It also showed while the survivors
ran, on real processes and in two of a million simulated schedules:
`Revocation.OfAnUnadmittedReplacementReachesOneThatJoinedWithIt`.

**With collectives alone it still showed,** in 13 of 18 jobs of the same test. The first survivor's verdict revoked the
channel, which ended the others' waits just before their own verdicts. So the sleeper woke with sessions. Now a member that is
silent when its collective is revoked stays awaited until that silence ends.
`LostRank.IsLostByEachMemberThatWaitedAlthoughTheFirstVerdictRevokesTheChannel` failed before. I first told one silence from
the next by when it began, and one run in twenty failed: a relayed proof that is old begins it anew. A survivor that had not entered the
collective still keeps its session, unless it watches the members. Any suspect counted at first, so a program that revoked its
own barrier after 3.5 s lost a member that paused for 10 s. Now the silence must have lasted 5.5 s:
`SilentMember.IsKeptIfItsCollectiveIsRevokedWithinAHiccup`.

**Open: ranks with different timeouts.** A model-made test of histories stopped a rank with the default timeout for 3 s, among
ranks with 2 s. They lost it, but it doubts only after a pause of 5.6 s, so a revocation that it made on waking reached them.
No rank knows the others' timeouts, which may be 100 ms. Doubting after any pause of 1 s passed the test 8 times of 8, where it
otherwise showed 19 times of 20. I left that out. It misses timeouts of about 1 s or less, and crowded hosts pause that long all
the time, so their revocations would wait 3 s, or longer as one doubt follows another. A whole fix needs the job's shortest timeout in the
roster. `LostRank.RevokesNoChannelOfSurvivorsWhoseTimeoutIsShorterThanItsOwn` is expected to fail.

**Limits.** A lost rank that readmits a replacement has a way back to the survivors, and its revocations take it: ranks in a
session must agree. A mistake in the rule floods as before, and hangs nothing. That happens if over 64 ranks are cut off
together, if a loss notice takes over 3 s, or after a pause that no clock shows.

**Cost.** In a job of over 65 ranks, a revocation within 3 s of its rank's own long pause or cut waits for the rest
of that time. In a smaller one, it dials each peer.
