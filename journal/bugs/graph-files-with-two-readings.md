# A graph or a table of hosts with two readings was run in one of them

**How it showed.** `1,0,5,64,500` was read as 64 bytes and an input from task 500, where 64,500 bytes were meant. With a
warning, `replay` also dropped an input in an unnamed column, skipped `#7,0,500,4096,` and took `2.7E+08` as exact, and then
printed another digest with status 0. In a table of hosts, an empty `slots` cell counted as 1 and renumbered the later ranks.

**Cause.** A row may leave out its empty last field, so a grouping comma can make a short row look whole. For the rest, the
reader guessed and warned, and nobody reads a warning among 512 ranks' output.

**Fix.** The reader has no warnings any more.

- A valid row is refused if joining two of its fields gives another task, but only if the file has short rows and none of its tasks has
  a plain number of four digits. Either of those two shows how the author writes.
- Each warning that could change the graph is a refusal. One could not: an unclosed quote in a note to the right of the five
  columns, on a whole line. That is read in silence.
- An empty `slots` cell is refused. Hosts files now read numbers with the graphs' code.

| Option | Why not |
|---|---|
| Refuse every short row | Users have such files |
| Refuse by the digits alone | A model-made trial refused 2,241 of 20,000 rows of `generate random` |
| Count a comma after the rank like any other | `1,1,500,64,0` is an everyday row, and would be rank 1,500. It counts only if another rank has three digits |

**Test.** `GraphFile.ARowWithTwoReadingsIsRefusedAmongShortRows`, `CommasForThousandsAmongShortRowsNeverChangeTheGraph`,
`NothingThatLooksLikeATaskOrAnInputIsSkipped`, `ParseHosts.RefusesAnEmptyCellOfSlots` and `ReadsNumbersAsGraphsDo`.

## What no reader can mend

A file whose other rows are whole can still have `1,0,5,64,500` for 64,500 bytes, if it has a task 500. That file is, byte for byte, the
right way to write a task of 64 bytes with that input, and stored graphs must go on opening. So a reader that refused it would refuse a correct
file, and it has nothing else to go by. The same holds for an input that has spilt into a named column of a row no wider than its header: it
is a valid row whose note is a number. Both stay in the known issues. `launcher/grouped_bytes_read_as_an_input` shows the first.
