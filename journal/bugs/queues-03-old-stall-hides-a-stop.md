# A stall that was over made a later stop show after up to 14 s

**Found** by a model-made test of the fix for [queues-02](queues-02-late-loss-within-the-limit.md). It is find 1 of
[bursts](../finds/bursts.md), and a regression of that fix.

**Cause.** TCP's average round trip falls with each sample, and not with time. After a stall it stayed past the limit, so one
acknowledgement from a stopped peer's kernel counted as a proof.

**Fix.** The connection's present wait for an answer must be past the limit too.

**Test.** The heavy `bursts/old_stall_hides_a_stop` was late in 24 of 24 jobs. Now all 56 jobs of seven settings are in time, the
slowest after 9.6 s. `SlowLink.ThatWasFastAMomentAgoIsNotDead` failed 0 of 1,600 runs, with 110 at once on nine cores.

**Cost.** None was measured. By reading, a stopped peer's kernel that acknowledges later frames of a long wait still counts.
