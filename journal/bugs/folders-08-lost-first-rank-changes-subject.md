# A job that lost rank 0 early was later refused its own checkpoint

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** The default subject was the program of the first view's lowest rank, which depends on who
has been lost.

**Fix.** It lists all members' programs. Two match if either has the other's first. So it makes no
difference which of the two jobs has lost the rank, and two masters with one worker still differ.

**Test.** `DefaultSubject.IsTheSameWhicheverRanksAreLeft`, `lost_first_rank_changes_subject.sh`.

**Cost.** A job of workers alone may take the checkpoint of a master and those workers.
