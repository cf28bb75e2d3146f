# One killed save filled the disk for good

**Found** by a model-made test of checkpoints: [saves 11](../finds/saves.md).

**Cause.** Leftovers went only after a save had succeeded.

**Fix.** A save removes other drafts and outdated checkpoints before it writes.

**Test.** `WhatAnEndedSaveHasLeftGoesBeforeTheNextOneWrites`, and the find's script in
`tests/faults/saves`.

**Cost.** None.
