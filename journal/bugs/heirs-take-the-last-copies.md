# Heirs closed with success, and took the last copies along

**Found by** a model-made test of the fixes for last copies and fresh starts.

**How it showed.** Six of eight ranks closed one after another, short of memory. All succeeded, and the next `restore` found a part lost.

**Cause.** A copy that nobody took was excused if the rank's partners stayed. They had never had what it had inherited since.

**Fix.** That excuse covers no inherited copy. It also needs a silent partner, since one that answers has said what it has.

**Test.** `checkpoints/heirs_take_the_last_copies`.
