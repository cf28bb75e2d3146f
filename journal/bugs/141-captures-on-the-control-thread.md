# A handler's captures were destroyed on the control thread

**Found.** By a model-made test of threads, whose handler owned an object that sent a message from
its destructor. The rank stopped and was lost.

**Cause.** The last reference to a subscription could be a `Message`, which the engine releases. A
replaced peer-event handler was destroyed in place, and the log sink was copied there for each line.

**Fix.** The worker that finishes a handler's last job destroys the handler. A replaced event
handler rides a job. The engine's copy of the log sink is a shared pointer.

**Test.** `Captures.*` and `CapturesOfALogSink.AreNotCopiedByTheControlThread` failed on the
released library.

**Cost.** None.
