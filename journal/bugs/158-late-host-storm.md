# A late first host caused a storm of dials

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** 200 ranks made over 39,000 dials in the 10 s for which their parents were late.

**Cause.** Each orphan probed 16 ranks a second, also those that had answered, and dialled its parent four
times a second.

**Fix.** Ranks that have come share the probing and skip each other. Dials to a parent back off to one a
second, and a parent that arrives wakes its children. The same case made 6,477 dials, in one run.

**Test.** `Startup.ALateFirstHostCausesNoStorm`. It was seen to fail on the released code.

**Cost.** None.
