# A graph's row was dropped for its label

**Found.** By a model-made test of the operator's tools. The label `"#2 image"` in an extra first
column made its row a comment. A row of totals became a task, an unclosed quote swallowed the rows
up to an inch mark, and `2.7E+08` passed for exact.

**Cause.** The CSV reader judged comments without knowing the columns, and after removing quotes. It
took any later quote as the closing one.

**Fix.** The caller judges comments. A quoted label is data, and a bare one that may be a comment is
refused. Quotes are checked as for [hosts tables](054-hosts-tables-misread.md). A row is a total if
a cell says so and its work and bytes are the sums of those above. One or two digits before `E+` bring a
warning, which a typed `2.5e6` does not.

**Test.** `GraphFile.ALabelDropsAndAddsNoTask` and `BadRowsAreRefusedWithTheirLine` failed on the
released reader. `Commands.TheFirstReleasesFilesGiveItsDigest` opens a graph and parts that 0.1.0
wrote.

**Wrong guesses.** The label alone does not mark a total: a task may be called "sum". A model-made
test of the first fix found real tasks and comments that it refused. So a total must also be the
last row and have exactly such a label, and a bare `# ` always starts a comment.

The second fix still refused files that 78584e8 had read as they were meant. A comparison of the two
readers, by their rules and on 300,000 generated files, found these, which `WhatTheFirstReleaseReadAsItWasMeantStillOpens` now opens:

| File | Now |
|---|---|
| An exact `1.5E+06`, which nothing tells from a rounded one | Read, with a warning |
| A quote that is never closed, and so swallows nothing | Read, with a warning |
| A note of several lines with quotes or a few numbers in it | Read |
| A comment such as `#2 stage,3` | A comment, unless a task's numbers are there |
| A last task called "sum" whose input is not the sum of the inputs above | Read |
| Inputs `12 345` beside grouped tasks, none of which is 12345 | Read |

**Cost.** A rounded `2.7E+08` is only warned of. A task whose extra first cell is a bare `#2 image` or
a quoted `"# image"` is refused, though the release skipped it, which its author may have meant. One with
a quoted `"#2 image"` is now a task, with a warning. A note of several lines is refused if one of them
starts with a quote that is not doubled, since that looks like the next row.

## Rows that were still skipped in silence

A model-made review found that a row whose first cell starts with three backticks was dropped, whatever else it held. The rule was meant for
Markdown's fences. Going through every way in which the reader passes over a line showed four more:

| Line | Now |
|---|---|
| A task after three backticks | An ordinary row: read if they are in a label, and refused if they are in a number |
| `#7,0,500,4096,` or `"#7",...`, which may be task number 7 | Skipped, with a warning |
| A task whose bare label is `# of shots` | Skipped, with a warning |
| A task above the header that has a label or `4096.0`, as after sorting | Skipped, with a warning |
| A task inside the quotes of a comment or a title of several lines | Skipped, with a warning |

The last four may be meant as the release read them, so those files keep their digests. One place now judges all that is skipped. An input that
had spilled into a nameless column was lost too, and gets a warning. So does a typed `64,000` without quotes, which a model-made test saw read as 64 bytes and an input
from task 0. Its signs are a field too many or a leading zero. `1,0,5,64,500` has neither, and is simply a valid row.

**Test.** `GraphFile.BackticksHideNoTask`, `ACommaThatMayGroupThousandsBringsAWarning` and `NothingThatLooksLikeATaskIsSkippedWithoutAWarning`.

**Cost.** A file with a task after backticks gets another digest, or is refused. A task that is commented out without a space brings a warning.
