# A checkpoint whose last part was empty could not be restored

**Found** by a model-made test of suspected losses: [leads 8](../finds/leads.md).

**Cause.** The number of parts was guessed from the blocks.

**Fix.** Any part may be empty. The number covers the last checkpoint's parts, and all that were
asked for or saved.

**Test.** `AnyPartsMayBeEmpty`, in place of a check that an empty middle part is refused, and the
find's script in `tests/faults/leads`.

**Wrong guesses.** Giving no blocks for any higher part is simpler. But a job that has one part a
rank, and resumes on more ranks, would then go on from half a state.

**Cost.** An empty part has an image of 64 bytes, and the number of parts never falls.
