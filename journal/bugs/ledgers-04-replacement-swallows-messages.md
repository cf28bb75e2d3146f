# A replacement took a program's messages on channel 0xF0000000

**Found** by a model-made test of the core.

**Cause.** It subscribed there from `join` on, but a job without views may use that channel.

**Fix.** Until its first `restore` it answers only calls.

**Test.** `replacement_swallows_messages.sh`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
