# An input that was set off by a comma became a note

**How it showed.** Of 1,200 generated files with people's habits, six were read as another graph. All
had commas or semicolons between inputs, and a named column after them. Under
`task,rank,work_us,bytes,inputs,note`, the row `2,0,5,64,0,1,` lost its second input without a word.

**Cause.** The row has a field too many, but that one is empty, and a separator at the end of a row
was allowed. Only a column without a name was checked for inputs.

**Fix.** Such a row is refused if the field after its inputs names an earlier task, unless all rows
are as wide. A row that is no wider than its header is valid CSV, and still means what it says.

**Test.** `GraphFile.AnInputThatHasSpiltIntoANamedColumnIsRefused`.
