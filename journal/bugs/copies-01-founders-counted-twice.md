# Founders counted for both sides of a cut

**Found** by [a model-made test](../finds/copies.md) of the fix for late keepers: its finds 1 to 4.

**Cause.** Besides those that pledge, a first keeper counted founders that had closed, or that seemed to have been
restarted on their hosts. Both sides can know those things. And `--last-commit` was compared only after a refusal.

**Fix.** The founders that pledge must outnumber those that are not known to have closed, or all of those must be excused. Each side's own are among
the other's rivals, so only one can win. A wrong `--last-commit` retires nothing.

**Test.** `firewall_splits_two_late_keepers.sh`, `true_last_commit_is_ignored.sh` and the two
`*_founder_counts_for_both_sides.sh`.

**Wrong guesses.** An excused founder was at first left out of the count. The model showed that it may have made
the other side's keeper sure before it died.

**Cost.** If most founders were restarted before any keeper, the first view needs the operator.
