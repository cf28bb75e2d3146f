# A drain missed the failure of a dropped `Pending`

**Found.** By a model-made test of the fixes: see ../finds/exits.md.

**Cause.** The operation had failed before the engine heard of the drop, and the drain completed
before a worker ran its callback.

**Fix.** Dropping an `async_send` or `async_receive` holds drains until that callback has run, and
hands them its failure.

**Test.** `UnheardFailure.ThatIsQueuedWhenItsPendingIsDroppedGoesToTheNextDrainOnly`.

**Cost.** Two commands for each `Pending` that is dropped early.
