# A crash within 2 s of a close lost a checkpoint in memory

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** The others wait so long before they end the view.

**Fix.** A member that goes by an exception ends the view itself. After a plain close the 2 s
remain, which is less than the loss of a host takes to show.

**Test.** `AMemberThatThrowsEndsTheViewItself`.

**Cost.** None.
