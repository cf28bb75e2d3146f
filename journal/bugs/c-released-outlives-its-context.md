# In C, a save's `released` could run after its context had been freed

**Found by** a model-made review of the C forms.

**How it showed.** `landfall_checkpoints_save_with` gives both callbacks one context. With a folder alone, or when a save is
refused, they are queued back to back, so two workers could run them in either order. A program that frees the context in
the save's callback, as it would for any other post, then had `released` touch freed memory.

**Cause.** In C++ each callback owns its captures, so it was enough to queue them in order.

**Fix.** In C, the save's callback runs in whichever of the two jobs ends last. C++ is unchanged: there `released` may
resume a coroutine that goes on for long, which must not keep the save's outcome back.

**Tests.** `CLifetimes.ASavesCallbackMayFreeTheContextThatItSharesWithReleased` fails without the fix.
