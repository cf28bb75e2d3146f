# A receiver with no descriptor left did not name the limit

**Found by** a model-made test of the stated limits.

**Cause.** Only a failed dial named it. A receiver that cannot accept fails no dial, and hears of the loss from its caller.

**Fix.** Any loss within 7.7 s of a failed dial or `accept` names that shortage too.

**Test.** `NoDescriptorLeft.AtAReceiverIsNamedInItsError`, which failed as a known issue before.

**Cost.** None.
