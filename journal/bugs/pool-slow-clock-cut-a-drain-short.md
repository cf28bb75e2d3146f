# A clock that was a minute behind cut another host's drain short

**Found.** By a model-made test of what real hosts do.

**Showed.** The supervisor moved during a drain. The next one failed that drain at once, and its
rank got SIGTERM with 20 s left.

**Cause.** The ledger had deadlines and pauses by the wall clock of whoever wrote them.

**Fix.** They are by the job's own steady clock. Agents follow their supervisor's with each record
and pulse, and hand it to the next. Only the deadline that the program sees is by a wall clock.

**Test.** `pool/notice_outlasts_a_slow_clock`.

**Cost.** None.
