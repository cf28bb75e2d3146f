# A `close` that handed copies over outlasted its 6.8 s

**Found** by a model-made attempt to break the handover: 7.4 to 8 s with stopped peers.

**Cause.** The leaver waited until a stopped member was lost, which takes 7.7 s, before it asked the
next. The limit of `close` began only after that.

**Fix.** Silent processes are waited for together, and only while an image still needs one. The time
counts towards the limit.

**Wrong guesses.** That the stopped members time out one after another. With a receive on each, so
that all time out together, `close` still took 7.3 s with 16 of 32 ranks stopped.

**Test.** `close_waits_for_stopped_ranks.sh`.

With eight scripts and other tests on four cores, it failed 1 of 20 runs with 7.6 s, and
`heir_stopped_midway_makes_close_late.sh` 1 of 20 with 6.82 s. Neither run was traced. The first spent
3 s on the stopped lowest rank before 400 MB began to move, which a small job now cuts to 0.6 s. Both
time work on hundreds of MB, and so are now marked as busy. After that, the first still took up to
13.6 s on cores shared with far more work, where other scripts were also several times slower than usual.

**Cost.** Farewells get what is left of the limit, and 0.4 s at least. With no handover they get 6.6 s,
since the tick that ended them at 6.8 s could come 0.1 s late. Images that are still moving are waited
for, however long that takes.
