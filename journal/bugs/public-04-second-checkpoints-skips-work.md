# A second `Checkpoints` skipped its work

**Found** by a model-made reading of the code: [public 4](../finds/public.md).

**Cause.** It found the final commit of the first.

**Fix.** The constructor refuses a second one on a node. That also ends the lead that a second one
repeats commit numbers within a view.

**Test.** `ANodeHasOnlyOne`. `ALaterViewHearsThatTheWorkIsFinished` used a second one, and
`AtEveryFileOperation.NoConfirmedStepIsLost` now covers that case.

**Cost.** A program that made one for each view must keep the first.
