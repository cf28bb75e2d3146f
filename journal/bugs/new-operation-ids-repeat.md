# Operation ids repeated after 2^32 posts

**Found.** By reading, as a lead of a model-made review.

**Cause.** An id is a slot and a count of its uses in 32 bits. The slot that was freed last is taken first, so a program with
few operations at a time uses one slot for most. At 10,000 a second its count wrapped within five days, and a cancel with a kept id could
then end another operation.

**Fix.** A slot whose count is used up is never taken again.

**Test.** `OperationPool.TakesNoSlotAgainWhoseIdsAreUsedUp` fails without the fix.

**Wrong guesses.** The index needs only 26 bits, but a count of 38 still wraps in three days at a million a second.

**Other counters.** Orders, sequences, sessions and statistics have 64 bits. Frame positions, counts of chunks and ticks wrap,
and are compared by equality or difference. A collective's shared tags repeat after 2^38, and wait for their last user.

**Cost.** One slot for every 2^32 posts, which counts against the limit of 2^24.
