# A graph's row was dropped for its label

**Found.** By a model-made test of the operator's tools. The label `"#2 image"` in an extra first
column made its row a comment. A row of totals became a task, an unclosed quote swallowed the rows
up to an inch mark, and `2.7E+08` passed for exact.

**Cause.** The CSV reader judged comments without knowing the columns, and after removing quotes. It
took any later quote as the closing one.

**Fix.** The caller judges comments. A quoted label is data, and a bare one that may be a comment is
refused. Quotes are checked as for [hosts tables](054-hosts-tables-misread.md). A row is a total if
a cell says so and its work and bytes are the sums of those above. Two digits before `E+` count as
rounded, while a typed `2.5e6` is read as before.

**Test.** `GraphFile.ALabelDropsAndAddsNoTask` and `BadRowsAreRefusedWithTheirLine` failed on the
released reader. `Commands.TheFirstReleasesFilesGiveItsDigest` opens a graph and parts that 0.1.0
wrote.

**Wrong guesses.** The label alone does not mark a total: a task may be called "sum". A model-made
test of the first fix found real tasks and comments that it refused. So a total must also be the
last row and have exactly such a label, and a bare `# ` always starts a comment.

**Cost.** An exact `1.5E+06` cannot be told from a rounded one, and is now refused too. So is a
quoted first cell that starts with `# `, if a task follows it.
