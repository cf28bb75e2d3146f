# Two excuses of the history's checker had no planted fault

**Found** by a model-made audit of the project's record.

**Cause.** Both old rules were wrong, but nothing showed that the new ones could still fail.

- A cancel takes along each later receive that shares a source. If it took a receive before the next one was posted, then a second cancel
  of that receive finds it finished and does nothing, as the manual says. The old rule took the second for the winner.
- Of two processes that claim one rank at once, the log may replace the first while it is still in `join`. The old rule demanded that both join.
  The excuse needs the error's own words, and the other twin must still join.

**Fix.** The rules stay. The third excuse was in a judge that is not in this repository.

**Test.** `history/the_checker_catches_planted_records` now plants a receive that a winning cancel spared, and a replacement that never joined.

**Cost.** None.
