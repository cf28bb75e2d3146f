# A stall that was over made a later stop show after up to 14 s

**Found** by a model-made test of the fix for [queues-02](queues-02-late-loss-within-the-limit.md). It is find 1 of
[bursts](../finds/bursts.md), and a regression of that fix.

**Cause.** TCP's average round trip falls with each sample, and not with time. After a stall it stayed past the limit, so one
acknowledgement from a stopped peer's kernel counted as a proof.

**Fix.** The connection's present wait for an answer must be past the limit too.

**Test.** The heavy `bursts/old_stall_hides_a_stop` was late in 24 of 24 jobs. Now all 56 jobs of seven settings are in time, the
slowest after 9.6 s. `SlowLink.ThatWasFastAMomentAgoIsNotDead` failed 0 of 1,600 runs, with 110 at once on nine cores.

**Cost.** None was measured.

**Open, and a regression from 0.4.** A later model-made test showed that a stream of records to the stopped peer still hides it, since
every wait on it passes the limit. 16 of 48 jobs were late, at 12.0 to 13.1 s, against 0 of 16 on 0.4. The rule stays, since a false loss
is worse than a late error. `bursts/old_stall_and_a_stream_hide_a_stop` shows it, and is worst with `SEND=1.6 GAP=0.5 SENDS=12` on the
script that it calls.
