# An exit handler could not wait for a save in memory

**Found** by a model-made attempt to break the fixes for handovers and dropped `Pending`s.

**Cause.** The handover's own exit handler ran first, and made every later save fail.

**Fix.** That handler hands over what there is, and forbids nothing. `close` and `~Checkpoints` hand
over what is new. Running it last would let transfers use freed static buffers for seconds.

**Test.** `exit_handler_cannot_await_save.sh`.

**Cost.** If a later handler saves, and then neither finishes, closes nor destroys its `Checkpoints`,
that save is not handed over, as in 0.4.

[One rule](../one-rule-for-leaving.md) has since replaced this fix, and its limits.
