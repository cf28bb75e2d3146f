# A fresh replacement's messages succeeded on a revoked channel

**Found.** By a model-made test of incarnations: in 53 of 160 restarts, a send to self succeeded on
a channel that had been revoked long before.

**Cause.** Revocations reach a replacement over its first connections, and `join` does not wait for
those.

**Fix.** A rank that accepts a fence says how many channels it knows to be revoked. Until the
replacement has heard of that many, none of its receives succeeds. It stops waiting after the time
in which a silent peer is lost, since the ranks that knew are then out of reach.

**Test.** `Replacement.DeliversNothingOnAChannelThatWasRevokedBeforeItJoined` failed without the
fix.

**Wrong guesses.** The answer could list the channels, but there may be four million, and their
reasons would be missing.

**It came back,** in a model-made test of histories: a replacement that revoked a channel as it started counted
that one too. It now counts only what comes by the flood or from a rank's first process, and floods nothing until it
has caught up or closes. Keeping its own out of its log meanwhile, which I tried first, let its later messages pass them.
`Replacement.DoesNotTakeItsOwnRevocationsForThoseBeforeItJoined`
failed without that.

**And again,** in two forms, by another such test. A first replacement's "none" outweighed the count of a lone survivor that
was still in doubt. An answer now yields only if its rank is isolated at that moment, as an unadmitted replacement is. The
second replacement writes no send either until it has caught up, since the first may not have heard yet. And a
replacement waited out its whole timeout if its lone survivor was a replacement too, since it counted nothing from that one. A
session's frames now say how many their writer has told, once those include all that it had to catch up with itself.
`UnadmittedReplacement.DoesNotHideTheLoneSurvivorsRevocationFromTheNext` and
`LoneSurvivor.ThatIsAReplacementItselfHoldsUpNoRankThatItReadmits` failed before.

**Cost.** In a job that has revoked channels, a replacement's first receives and sends wait for its first
heartbeats. The `session` of a fence's answer has a new meaning.
