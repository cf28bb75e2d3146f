# A row of totals above a comment ran as a task

**Found.** By a model-made test of the operator's work.

**Cause.** Any later row showed that it was not the last.

**Fix.** Only a later task does.

**Test.** `GraphFile.ATotalAboveARemarkAndARowBetweenDittoMarksAreRefused`.

**Cost.** None.
