# A graph whose numbers are grouped with spaces got other edges

**Found.** By a model-made test of the operator's tools. `1 499` was read as task 1499, but the
input `1 498` as tasks 1 and 498.

**Cause.** A space groups digits in every column, and also parts the inputs.

**Fix.** Once a task's number has been grouped with spaces, inputs that could be one such task are
refused with their line. Before that row, no such task can be meant.

**Test.** `GraphFile.InputsThatMayBeGroupedLikeTheTasksAreRefused` failed on the released reader.

**Cost.** None.
