# A flow graph could drop a failed transfer

**How it showed.** In three ways, a drain succeeded over a failure that no node had seen. A graph
inside `parallel_for` was cancelled while a failed send sat in a buffer, and the status was 0. A peer
revoked the channel of a `ReceiveNode` with no successor, and the block stayed unwritten. A
`put_into` inside the program's own callback missed the drain that was waiting.

**Cause.** The adapter inferred "heard" from the context in which each copy of a `Completion` ended,
which oneTBB does not show reliably. It decided on a worker, after the ledger had let drains go.

**Fix.** A graph hears nothing. Its callback is a `Forwarder`, which the ledger treats as no callback
at all, at the moment of the failure. That deleted `Witness` with 16 bytes of each `Completion`,
`Probe`, `FailedSend`, and the holds that made drains wait for a worker.

A forwarder inside another callback is invisible. So each is numbered and listed until a post gets it
directly or it runs. A callback that was posted after the oldest listed one may contain it, and its
failure goes to the drain too. A process that makes none pays one relaxed load for each post.

**Tests.** `OneTbbFailure.*`, `UnheardFailure.ThatIsForwardedGoesToOneDrain…`,
`graphs/graph_inside_a_loop_hides_failure` and `graphs/wrapped_put_into_misses_a_waiting_drain`.

**Tried, or weighed, and dropped.** All trials were model-made.

- Leaving the failure to the drain from the callback, in the header alone. A drain that had stopped
  waiting for the worker reported it, and then so did the next.
- Counting a call of `ok()` as heard. A drain then succeeds while the failure sits in a buffer.
- Giving `put_into` the channel, to hold drains from its making. It breaks every caller, and a drain
  then needs a worker even if all transfers succeed, which had caused two hangs before.
- Taking the next post of the same thread for the one with the forwarder. It is a guess, and misses
  one that is made on another thread.
