# Idle callers locked a job's ranks out of `join`

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** With 1,500 connections that sent nothing, both ranks timed out.

**Cause.** At its limit the loop made room only every 250 ms, so a member's call timed out in the kernel's
queue.

**Fix.** A caller that has not sent its first byte makes way at once. A member's first byte is there when its
call is accepted. Callers that send that byte and then nothing look like slow members. They get 250 ms, or as much
less as clears the kernel's queue in half a second. One that is dropped is told "busy", so that a member calls again.

**Test.** `Startup.IdleCallersAheadOfARankDoNotLockItOut` and `CallersThatKnockAndThenSayNothingDoNotLockARankOut`.
They were seen to fail without the fix.

**Cost.** While the queue is long, a member on a slow path may have to call again.
