# The supervisor waited for a stopped rank, and spent restarts in vain

**Found by** a model-made search with random faults, and for the third by a model-made review.

**How it showed.**

1. Under `--min-ranks 1`, one rank stayed stopped and all others failed. The job never ended.
2. An agent that was started by hand left for good. Ten restarts each waited two minutes for it.
3. A job lost all ranks again while it resumed from its folder, and failed with restarts left.

**Cause.** Ranks that were left out did not count as ended, so that a later pause of the whole job ends nothing. A place
did not remember that it had been waited for. And a resume needed a view, and a rank's note that it keeps a folder.

**Fix.** A rank that has been stopped ever since another failed is no part of such a pause. A host that has stayed away for
as long as a `join` waits gets no restart until an agent is there. A job that has resumed once is known to keep a folder,
and the ranks that it loses together before they join cost one restart. Each has a fault script in `launcher/`, which
failed before the fix.

**Wrong guess.** The first fix of 1 asked whether a rank was stopped only after the failure. A stop takes two looks to see.
The first fix of 3 failed 12 of 20 shaken runs: a wait for further ends that had run out was not begun anew for the next.
