# A bad buffer crashes a program that has just reset SIGSEGV (open)

**Found** while fixing [a handler that is put back](core-11-handler-put-back.md).

**Cause.** Threads share their handlers, so the program can change them between any check and the access.

**Attempt.** ../patches/guard-in-a-child.patch makes each guarded access in a child that shares the memory but has handlers of
its own. The test holds, in 2 of 2 runs, though the bug is rare anyway. A loop of 20,000 guarded copies of 8 bytes then takes 36 to 37 us
for each in place of 46 to 51 ns, in three alternating runs on one core. Every small message would pay that, and a limit on
processes would make a good buffer look bad.

**Test.** core/default_action_meets_bad_buffer.sh is expected to fail, in some runs.
