# An image that two leavers offered took room twice

**Found** by a model-made review.

**Cause.** Each offer had a buffer of its own.

**Fix.** The pieces of all leavers go into one.

**Test.** `Copies.AnImageFromTwoLeaversTakesRoomOnce`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
