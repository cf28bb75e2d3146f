# A get that came before its block lost its priority

**Found.** By a model-made test of the fixes: see ../finds/blocks.md.

**Cause.** The owner did not keep the priority of an ask that waited.

**Fix.** It does.

**Test.** tests/faults/blocks/waiting_ask_loses_priority.sh.

**Cost.** Up to 8 bytes for each waiting ask.
