# Failing a deep line of gets was late on crowded cores

**Found.** By runs of tests/faults/store/deep_line_late_errors.sh beside others, where it took 11.9
s.

**Cause.** The owner is lost after 7.7 s. Failing 42,500 gets of three blocks then took 0.4 s of the
control thread's CPU. Beside six busy loops for each core that became 2.1 s. Two fifths of it went
to finding each get in the index of editions.

**Fix.** The index is ordered by owner, and a loss drops that owner's part at once. The rest is
mostly the allocator, so a rank with a small enough share of a core can still be late.

**Test.** The same script.

**Wrong guesses.** That the loss came at 6 s, and the errors took 2 s of CPU.

**Cost.** None.
