# After a cleaner or a swap of the folder, a spare did not start its rank in the next stage

**Found** by [a model-made test](../finds/restarts.md) of restarts.

**Cause.** One empty file says that a spare has taken a rank, and the keeper did not put it back.

**Fix.** The keeper looks for that file for each rank that has been replaced, and puts back one that it has seen.

| Option | Outcome |
|---|---|
| Say in the log's entry that the replacement is a spare | Not built: it changes a stored format |
| List the folder | Not built: a long log makes that slow, and the keeper serves nobody meanwhile |

**Test.** restarts/swap_makes_a_spare_forget_its_rank.sh.

**Left.** By reading, a file that is taken before the keeper has seen it stays lost. It looks at four ranks a second. The marks
of `landfall retire --dead` are not put back either.

**Cost.** Four looks at a file each second, once a rank has been replaced.
