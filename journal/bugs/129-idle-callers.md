# Idle callers locked a job's ranks out of `join`

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** With 1,500 connections that sent nothing, both ranks timed out.

**Cause.** At its limit the loop made room only every 250 ms, so a member's call timed out in the kernel's
queue.

**Fix.** A caller that has not sent its first byte makes way at once. A member's first byte is there when its
call is accepted. Callers that send that byte and then nothing still get 250 ms each, since that is what a
slow member looks like.

**Test.** `Startup.IdleCallersAheadOfARankDoNotLockItOut`. It was seen to fail on the released code.

**Cost.** None.
