# A waiting drain missed the failure of a plain `put_into`

**Found** by a model-made test of the adapters.

**Cause.** Only a `SendNode` knew its channel, and so only its callback could hold that node's drains.

**Fix.** The post binds the callback to its node. That covers `send`, `send_copy`, collectives and refusals.

**Wrong guesses.** That alone would have hung a callback that has the last thread and waits for such a drain. A `SendNode` already
did, in the new script. Putting the failure from the watchdog would run lightweight nodes outside the arena. So after a second with
no callback started, that drain reports the failure itself.

**Test.** `graphs/put_into_misses_a_waiting_drain` and `graphs/callbacks_drain_behind_a_failed_send_hangs`.

**Cost.** One comparison for each send. A send with `put_into` makes three more allocations, and a `SendNode`'s one more.

**Left.** A `put_into` inside a callback of the program's own: `graphs/wrapped_put_into_misses_a_waiting_drain` is expected to fail.
No fix is possible in the adapter. The post sees only the outer callback, and the drain has succeeded by the time that one runs. If
every callback of a failed send held the drains, one that waits for a drain would hang, on any queue.
