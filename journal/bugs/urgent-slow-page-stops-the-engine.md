# A slow page in an urgent send stopped the engine

**Found.** By a model-made reading of the urgent lane, and then with a page held back by
`userfaultfd`. On an urgent channel, a store's answer, a multicast and a send from an `at_once`
callback each stopped all of the rank's records until the page came. The peer lost the rank after
7.8 s. On an ordinary channel the same calls paused other tags for 250 ms.

**Cause.** The posting thread makes the copy, and for those sends it is the engine's. The engine's
own copies are watched, so that another thread can stand in. A copy inside a post is not.

**Fix.** A thread that is in a turn makes the copy only if the buffer is resident. Otherwise the
message has only its original, which is watched. That costs such a send one `mincore`.

**Test.** `Urgent.ASlowPageInASendThatTheEnginePostsHoldsUpNoOtherTag`.

**Left.** A page that is evicted between the check and the copy still holds the engine up.
