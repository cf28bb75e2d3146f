# A subscription never served a sender that was refused earlier

**Found.** By a model-made test of messages: one sender was served 13,000 times and another never.

**Cause.** A refused sender probes a tag once. If no handler stood then, or posts were waiting, the
probe left no trace, and the handler took itself to have nobody waiting.

**Fix.** A handler that is new to a tag assumes that senders wait, and asks them at the next tick. A
probe that meets waiting posts counts as turned away.

**Test.** `Fairness.ASenderThatWasRefusedBeforeTheSubscriptionBeganGetsItsTurn` failed on the
released library.

**Cost.** None.
