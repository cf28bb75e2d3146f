# Two keepers counted one rank's pledge, and the job split

**Found** by the model `keepers`, with `LATE_KEEPERS` and a death. A model-made script then showed it on
real processes. Reading its trace gave a second form, which needs no late keeper, no death and no `--dead`.
The model had missed that, since each keeper began with a part of the *last* one's log only.

**Cause.** A rank pledges itself to one keeper and later to another. That is safe while both need the
same holders. It is not if the second log has a retirement that the first lacks: the retired ranks go on
with the first keeper, and the rank that moved with the second. The first keeper can lack it in two ways.

| The retirement was heard by | Script |
|---|---|
| One rank, which died and was excused | `copies/dead_witness_splits_the_job.sh` |
| No rank, since its keeper was lost first | `copies/unheard_retirement_splits_the_job.sh` |

**Fix.** After the operator's word, a keeper retires the dead and is sure only once the rest report that
entry. And a process counts as a holder until a rank vouches for its ending. Reports say how far they do.

**Test.** Those scripts, three cases of `Keepers`, and the model's `WORD_IS_ENOUGH` and `TRUST_UNHEARD`.
The second rule also covers what `NO_GATE` and `NO_WITNESS` remove, so those two now run without it.

**Wrong guesses.**
- To void the pledges from before the word. A rank can pledge again, and move after that.
- To trust any entry that a rank brings. A keeper that is not sure hands its log out too, so a mere
  restart of it would do.
- To trust any rank that had the entry from a sure keeper. The model showed that the next keeper may
  do without a rank of the spared host.
- To count any earlier keeper as one that has the rank's pledge. `copy_without_a_retirement_splits.sh`
  then got no view.

**Cost.** A report has 8 bytes more. After `--dead`, the keeper needs one more report of each rank, so one
that has fallen silent since its pledge must be declared dead too. So must a rank whose retirement was
entered in the moment before the keeper's host was lost, as it must if that loss comes a moment sooner.
