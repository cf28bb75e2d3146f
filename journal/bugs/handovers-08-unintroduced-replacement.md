# A leaver missed a replacement that had only just joined

**Found** by `ARandomHistory`, in 2 of 236 histories on crowded cores.

**Cause.** In a job with views, `join` returns before the replacement has introduced itself. The leaver
saw a vacancy, and went with the last copy.

**Fix.** A node remembers who has sent it a fence, which `join` waits for. The leaver calls that process.

**Test.** `ARandomHistory`, where it is a rare race. Those two histories failed 1 of 96 repeats before,
and none of 800 after.

**Cost.** 64 bytes for each replaced rank.
