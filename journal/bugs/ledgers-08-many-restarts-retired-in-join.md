# Many replacements of closed ranks were retired inside `join`

**Found** by a model-made test of the core.

**Cause.** Each one's entry ended a process, so every other began its roll call again. On crowded cores that
outlasted the time that ranks give a newcomer.

**Fix.** The end of a process that had closed repeats no roll call, since it sends nothing more.

**Test.** `many_restarts_are_retired_in_join.sh`.

**Wrong guesses.** The first fix also left such endings out of a joiner's answers, so joiners waited for each other.

**Cost.** None.
