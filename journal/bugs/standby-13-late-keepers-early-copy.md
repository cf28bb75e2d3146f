# A copy of the folder from before a late keeper forked the log

**Found** by a model-made reading of the fix for early copies. Scripts then showed two forms.

**Cause.** Commands and restarts wrote straight to a folder that named no keeper. No later keeper could
then serve the ranks. Worse, each side of a cut could retire the other in its own copy, and both then got
a view 1.

**Fix.** Such a writer first asks one running rank whether it has met a keeper, or knows more than the log.
And a job's first sure keeper needs most of the founders.

**Test.** `late_keepers_early_copy_forks.sh`, `two_late_keepers_split_the_job.sh`, `Keepers.ThatAreAJobsFirst*`,
and the model's `NO_WITNESS` and `FEW_FOUNDERS`.

**Wrong guesses.** The witness alone seemed enough, but it may be a rank that was retired and has not heard.
Asking all ranks would make two replacements wait for each other. And at first a founder that was restarted on its
own host still counted. It may have committed before it died, as `RESTART=1` in the second script shows.

**Cost.** One call more for a restart without a keeper. `retire` fails there if it reaches no rank. A late keeper
needs the operator if most founders were retired or replaced before it came.

The model found one more form: ranks pledge to a keeper on a copy that lacks a retirement, and then return to the
folder that has it. A rank that knows more than the log now makes no first keeper sure
(`copy_without_a_retirement_splits.sh`). One lead is left, in the model only (`LATE_KEEPERS` with a death): the only
rank that was told dies and is excused, while another moves from the keeper of one copy to that of the other.
