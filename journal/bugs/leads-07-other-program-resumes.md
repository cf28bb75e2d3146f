# Another program resumed from this one's blocks

**Found** by a model-made test of suspected losses: [leads 7](../finds/leads.md).

**Cause.** Two empty subjects were equal.

**Fix.** The default is the base name of the lowest rank's program. An empty subject in a folder of
0.4 matches any default, and still no explicit subject.

**Test.** `DefaultSubject.KeepsAnotherProgramOut`, `WhatTheLastReleaseWroteOpensWhole`, and the
find's script in `tests/faults/leads`.

**Cost.** A program that is renamed between two jobs must give its old name as the subject.
