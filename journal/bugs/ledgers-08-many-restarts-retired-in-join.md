# Many replacements of closed ranks were retired inside `join`

**Found** by a model-made test of the core.

**Cause.** Each one's entry ended a process, so every other began its roll call again. On crowded cores that
outlasted the time that ranks give a newcomer. All of them then called it, and it answered nobody in time.

**Fix.** The end of a process that had closed repeats no roll call, since it sends nothing more. And that time
now counts from the last newcomer. The first change alone left 43 to 48 of 50 failing.

**Test.** `many_restarts_are_retired_in_join.sh`.

**Wrong guesses.** The first fix also left such endings out of a joiner's answers, so joiners waited for each other.
Having [the keeper spare a joiner that advances](../patches/keeper-spares-slow-joiners.patch) left 40 to 44 failing.

**Cost.** A joiner that dies among others is retired later.
