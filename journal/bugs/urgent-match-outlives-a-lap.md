# After 2^32 urgent messages, one could pass an earlier one of its tag

**Found** by reading, in a model-made list of the counters that wrap in a week. No running job showed it, since that takes hours.

**Cause.** A receiver remembers the last matched serial in each of 256 places, once for receives and once for subscriptions. A place
changed only at the next match of its kind. If a peer's messages all went to the other kind for a whole lap of the serials, the old
entry said that the new message with that serial had matched. The copy of the next one on its tag could then go ahead of it.

**Fix.** Each original clears its place if that is over 2^24 serials old. Serials and the numbers of bundles now also begin just below
their wrap, as the kernel's jiffies do, so that every test passes it.

**Test.** `Wraps.AnUrgentMessageHasNotMatchedBecauseOneDidALapAgo`.

**Cost.** One comparison and one look-up for each urgent message.
