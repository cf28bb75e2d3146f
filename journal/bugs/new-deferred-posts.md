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

**The wrapped one.** The callback is all that ties a post to its deferral. One that is wrapped, as behind a `shared_ptr`,
leaves a post that is in every way like a plain one, which must succeed. So that use is refused, every time and not only
after a fault: a deferred callback that no post has claimed turns a real success into `invalid_argument`, and logs why. No
program that wraps passes its first run. A failure passes through, and so does a completion that the program has made up.

**Still open.** The refusal comes when the wrapper calls in. By then the message has moved, and the wrapper and the peer have
seen a success.

| Option | Why not |
|---|---|
| Look for the deferral's address inside the post's callback | It finds one level of direct capture, and no more |
| Note each deferral that is moved while a callback is built around it, at any depth, and tie the post to it | It was built, and passed the expected-failure test. But a callback may also hold a deferral in order to post it, and such a right program's receive from a readmitted peer then failed: `DeferredPost.MayBeCarriedByTheCallbackOfAPostInALaterSession` |
| Hold `readmit` and `cancel` until all earlier deferrals are posted | One of them may wait for a message of the new session, or for the very operation that is cancelled |
| Count every plain post as old as the oldest deferral that is not posted | It refuses right programs' posts during a recovery, and their next post takes the refused one's message. Only ending the session or the channel would prevent that |
| Return a type that only a post can call | It closes the hole, and was built. But every program that keeps the result in a `Callback`, as the manual of 0.2 does, stopped compiling |
| Remove `defer_post` in favour of `buffer_follows` | Every user would have to restructure, and the StarPU adapter needs it to hold drains |

**Why no rule at the post can do.** Take two callbacks that hold the same stale deferral. One calls it, and its post must
fail. The other posts it, and its own post must succeed. They differ only in what they do when they run, and they run only after
their post has succeeded or failed. So whatever stops the first also fails the second, unless the program says which it is, and
a released program cannot.

`DeferredPost.WhoseCallbackIsWrappedNeverSucceeds` fails without the refusal.
`DeferredPost.WhoseCallbackIsWrappedBelongsToTheSessionInWhichItWasAccepted` is expected to fail.

**StarPU.** A model-made test gave `starpu::receive` a callback from `defer_post`, and got `invalid_argument`, where 0.2
succeeded. The adapter has to come between the post and its callback, to release the handle. Merely letting that pass would
hide the deferral again. So the adapter's step now goes inside the deferral, by the protected `Channel::intercept`, and the post gets
that very callback. `StarPu.TakesACallbackFromDeferPost` and `StarPu.ADeferredTransferIsTakenAlongByACancelOnItsTag` fail without
it. It costs an allocation for each transfer with a plain callback.
