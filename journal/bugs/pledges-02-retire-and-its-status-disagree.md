# `retire --dead` succeeded without retiring, or retired and failed

**Found** by [a model-made test](../finds/pledges.md) of the keeper's fixes: its finds 2 and 4.

**Cause.** It took a replacement that had crashed for one that the keeper hears. And it said that ranks were dead
before it had checked `--last-commit`.

**Fix.** The command calls the replacement itself. With a wrong number, the command says nothing.

**Test.** `dead_word_retires_nobody.sh`, `refused_word_retires_the_rank.sh`.

**Wrong guesses.** Asking the keeper failed 1 run of 20, in which that had not yet seen the crash.

**Cost.** One call.
