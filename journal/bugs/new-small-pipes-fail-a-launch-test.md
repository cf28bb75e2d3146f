# A test of the launcher hung on a busy machine

**Found.** `JobEnd.AnAbortLosesNoOutputBehindASlowReader` hung in two runs of its suite, beside other work. It passed 100
runs by itself.

**Cause.** Most likely, the test's: it needs pipes of 64 KiB. Once a user holds `pipe-user-pages-soft`, new pipes get 8 KiB,
and root is not exempt inside a user namespace. A user who held 3,200 pipes got the same failure in 3 of 3 runs, and none with
one pipe. The pipes of the two failed runs were not measured.

**Fix.** These tests take a user namespace only if they need one.

**Test.** The same.

**Cost.** None.
