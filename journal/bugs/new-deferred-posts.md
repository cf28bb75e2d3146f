# A deferred post escaped a cancel, and a wrapped one escapes its session

**Found.** The first by a model-made test of the clients, the second by reading and then on processes.

**How it showed.** A receive for block 1 was cancelled while the one for block 2, on the same tag, was deferred. That
one then succeeded with block 1.

**Cause.** `defer_post` names no tag, so a cancel could not find it.

**Fix.** A cancel that wins is remembered until the earlier deferrals are posted, and the post is checked against it. A send
that is posted while its receiver is still deciding the cancel joins those that the cancel will take.

**Test.** `DeferredPost.IsTakenAlongByACancelOnItsTag` failed without the fix.

**Cost.** Memory for each cancelled tag while an older deferral is unposted, about 200 bytes. At first that lasted until
the deferral had completed, which a model-made test showed as a leak: `Cancels.KeepNoMemoryBehindADeferredPostThatIsMade`. A plain send that is posted between an
undecided cancel and such a deferred send is cancelled too.

**Still open.** The callback is all that ties a post to its deferral. One that is wrapped, as behind a `shared_ptr`,
leaves a post that is in every way like a plain one, which must succeed.

| Option | Why not |
|---|---|
| Look for the deferral's address inside the post's callback | It finds one level of direct capture, and no more |
| Hold `readmit` until all earlier deferrals are posted | One of them may wait for a message of the new session, or for another peer for ever |
| Turn the success into an error when the wrapper calls in | The message has moved. A receive would lose one whose sender was told of success |
| Have `defer_post` take the peer and tag | That is `buffer_follows`, which the StarPU adapter now uses, and it breaks programs written for 0.2 |

`DeferredPost.WhoseCallbackIsWrappedBelongsToTheSessionInWhichItWasAccepted` is expected to fail.
