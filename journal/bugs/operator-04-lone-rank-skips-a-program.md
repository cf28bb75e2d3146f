# A lone rank's second program never ran

**Found.** By a model-made test of the operator's work.

**Cause.** Both programs had the default stage. The second was refused, restarted, and then met the
first one's final commit.

**Fix.** Each program of a lone rank's script that is given no stage gets a random one.

**Test.** tests/faults/operator/job_of_one_skips_second_program.sh.

**Wrong guesses.** Numbering the programs fails, since a restarted script skips some.

**Cost.** After a restart, such a program runs again, from its checkpoint folder if it has one. Name
its stage to have it exit from `join` instead.
