# Each waiting send kept a packed copy

**Found.** By a model-made test of the adapters: [find 18](../finds/adapters.md).

**Cause.** A send packed once its handle was ready, and kept the copy while parked.

**Fix.** Copies have a budget. A parked send drops its copy, and packs again when the receiver asks for it.

**Test.** `StarPuMpi.packed_sends`.

**Cost.** A parked message costs one more record, and is packed twice.
