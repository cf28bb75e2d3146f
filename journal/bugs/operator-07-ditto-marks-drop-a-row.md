# Two ditto marks dropped a task or a host

**Found.** By a model-made test of the operator's work.

**Cause.** A quoted field was only suspected if it closed in its own column or a later one.

**Fix.** If it closes earlier, the part of each line that it takes in is checked for a row.

**Test.** `GraphFile.ATotalAboveARemarkAndARowBetweenDittoMarksAreRefused`, and
tests/faults/operator/stray_quotes_drop_a_host.sh.

**Cost.** A note of several lines is refused if one of them reads as such a row.
