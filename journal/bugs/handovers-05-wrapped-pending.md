# A drain missed a dropped `Pending` whose callback was wrapped

**Found** by a model-made attempt to break the fixes for handovers and dropped `Pending`s.

**Cause.** Only a bare callback was recognised, and the notice by id had been removed.

**Fix.** A `Pending` that knows its operation's id also tells the engine of its drop.

**Test.** `drain_misses_wrapped_*.sh`.

**Cost.** One command for each `Pending` that is dropped while its operation is pending.
