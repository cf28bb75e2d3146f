# `all_gather` did not compare types

**Found.** By a model-made test of the clients.

**Cause.** Only the element's size was in its signature.

**Fix.** The typed call adds its type, which is compared where both ends of an exchange have one.

**Test.** `AllGatherTypes.AreComparedUnlessAMemberPassesBytes`.

**Cost.** None for a healthy message.
