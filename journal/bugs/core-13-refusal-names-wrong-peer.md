# A refusal named rank 0 and tag 0

**Found.** By a model-made test of the messaging core.

**Cause.** The post was refused before it had its address.

**Fix.** It gets an operation from the library's stock, and fails by the path of any other refusal.

**Test.** `AtTheLimit.ARefusedPostNamesItsPeerAndKeepsItsPlace`.

**Cost.** None for a healthy message.
