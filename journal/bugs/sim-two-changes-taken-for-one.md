# The simulator took two changes of holders for one

**Found** by seed 730127 of `simulate-plane`, which broke `only_a_majority` in a job of two ranks: "view 2 has 1 members, and left out 2 that still run".

**Cause.** The checker was wrong, and no two sides went on. There was no cut. Rank 1 was replaced, which rank 0 and the keeper may do. Then the operator
retired rank 0, which the new rank 1 and the keeper may do. Both old processes had heard that they were out before view 2, and were only slow to exit.
The promise is that each change has most of the holders before it. The checker compared one view with the next, and so added the two changes up.

**Fix.** It counts a replacement's majority when the successor joins. The old process leaves the next view's count only if by then it has heard that it is out,
and half of the view's running members have given it up and still hold their ranks. Otherwise it counts as before. A new rule holds it to that:
nobody may hear what a process sends once it knows that it is out.

To leave out every process that has heard would have been simpler, but would pass a keeper that ousts a majority and tells it so.

**Test.** `TwoRanks` keeps the seed. It also cuts both old processes off from the keeper and the successor, at some moment of a replacement. In 200 such schedules the old
side went on in 99, the new in 92, and both in none. In 9 neither did for the 20 s of the cut.
With `count-no-majority` planted, the old and the new checker fail the same 22 of 160 schedules, one of them by this count.

## Two other seeds

- 730251 is [the keeper's hiccup](views-keepers-hiccup-failed-a-commit.md), from a build without that fix. It passes now, and fails again if the fix is taken out.
- 722079 gave a commit its error after 10.16 s, when the keeper's host was cut off, in a build with trial constants. It passes as the library ships, and with a sample of one.
  The failing build is gone, so its cause is not known.
