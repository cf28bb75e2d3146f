# C: an operation's id was written after its callback had run

**Found by** a model-made test of the C interface.

**How it showed.** A program keeps the id in its request, and frees the request in the callback. In 8 to
1,018 of 100,000 posts the library wrote the id after that, so into freed memory.

**Cause.** The C layer called the C++ post and stored what it returned. A callback may run before its post
returns. `landfall_subscribe` and `landfall_on_offer` did the same.

**Fix.** The id exists before the post, so the post itself stores it (`Extras::id` in
`src/node/inner_posts.hpp`). I also weighed holding the callback back until the store was done. That makes a
worker wait for a poster, or the poster run the callback, and both break a promise.

**Test.** `CLifetimes.AnOperationsIdIsStoredBeforeItsCallbackRuns` covers all six calls. It fails without the
fix.

**Cost.** None. A call that is refused now leaves 0 in the place, where it left the old value.
