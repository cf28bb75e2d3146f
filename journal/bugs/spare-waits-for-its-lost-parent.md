# A spare waited 34 s for its lost parent in the tree

**Found.** By a model-made test of the agents.

**Showed.** Work resumed after 38 s, against 10 s without a tree.

**Cause.** A spare's first start went through its parent, which counted as present until its silence
had run out.

**Fix.** Only the job's first start uses the tree.

**Test.** `agents/spare_needs_no_parent`.

**Cost.** The supervisor runs the ssh of every spare that it takes.
