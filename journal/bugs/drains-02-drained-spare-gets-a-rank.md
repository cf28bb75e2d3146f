# A rank was moved to a spare that had been drained

**Found.** By a model-made test of two drains 0.1 s apart, the second of the spare that the first had
taken. The second gave 0, the spare was switched off, and the rank was then handed to it. The job
went on without that rank, although another spare was free.

**Cause.** A drain counted only its hosts' ranks. So it was over within one look, before the
successor could be withdrawn for being on a draining host.

**Fix.** A drain also waits until its hosts have no successor.

**Test.** `faults pool/drained_spare_gets_a_rank`.
