# A StarPU transfer fails only once its handle is ready

**Found** by a model's reading of the documents. It is open.

**Cause.** The callback runs with the handle acquired, so after the tasks before it.

**Attempt.** [The patch](../patches/starpu-fails-before-its-handle.patch), against 0df62bc1, reports a failure at once, unless a
receive's callback may fill the block. In one run each, with a task of 12 s, the error came after 0.6 s instead of 12.0 s. But the
callback, which falls back on saving the block, read 0 instead of 42. That trades a late error for a wrong answer, so it was not shipped.

**Test.** `runtimes/late_handle_delays_an_error` is expected to fail.
