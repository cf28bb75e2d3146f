# After a cleaner, `replay` took silence for a receipt

**Found.** By a model-made test of cleaners. With a full disk, the report and the checkpoint were
both lost.

**Cause.** A missing link in `TMPDIR` meant that the output did not lead to a launcher, which
counted as written.

**Fix.** Receipts are gone, since the gate does their work. A variable names the launcher's pipe,
and a report that goes to any other is also left in the folder.

**Test.** `Report.ACleanerDoesNotMakeALostReportCountAsWritten` and
`Report.OneThatGoesThroughAFilterIsAlsoLeftInTheFolder`.

**Cost.** None.
