# A oneTBB arena hung once every thread's callback was in `block_on`

**Found.** By a model-made test of [endings](../finds/endings.md).

**Cause.** The callback that ends such a wait needed a thread of the arena.

**Fix.** A job says whether it only wakes a thread from `block_on`. The watchdog runs those that wake a callback, once no job has
started for 50 ms. None of the program's code runs outside the arena, or inside another callback.

**Test.** `endings/onetbb_callbacks_wait_for_later_ones`,
`OneTbb.EveryThreadMayBeInBlockOnInsideACallbackAndNoOtherStartsMeanwhile`.

**Wrong guesses.** Running any callback while all threads are in `block_on` would cover more. It was not built: a callback that
waits for the send of its thread's buffer would have that buffer overwritten.

**Cost.** A pause of up to 0.1 s as the arena fills.
