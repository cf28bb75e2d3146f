# Hosts tables were misread in silence

**Found.** By a model-made test of the operator's tools. A note of two lines added a host. A `#`, a
`[` or an inch mark in a note cut off the slots. So did some letters in UTF-16, and colour codes. A
title "Hosts" and a Grid Engine line with a core binding were refused.

**Cause.** Tables were read with the grammar of plain lines: cut into lines before quotes were
looked at, with comments and ranges in every cell. UTF-16 was decoded by dropping zero bytes.

**Fix.** Tables go through the CSV reader that graphs use, and `iconv` decodes both. Comments and
ranges count only in the columns that are read. Of the rows that could be the header, the one that
names most columns is. What can be read in two ways is refused with its line: a quote that is not
closed or that swallows what looks like a row, a `#` that starts an ignored first column, and colour
codes.

**Test.** `ParseHosts.ANoteAddsAndHidesNothing`, `RefusesANoteThatMayHideCellsOrRows` and
`ATitleMayBeAColumnsName` failed on the released reader.

**Wrong guesses.** Refusing every `#` in a note is safe, but "Rack #3" is ordinary, and spreadsheets
do not quote it. A model-made test of the first fix found that it took a row such as `n1,host`, or
the words of a comment, for the header, and refused comments and titles that the release had read.
So a bare `# ` always starts a comment.

**What the first fix broke.** It refused files that the release had read: UTF-16 without a byte-order mark, a column
named `#`, and tables with tabs whose other columns had no name. A model-made test and a comparison with the release on
30,000 generated files found them. The byte order now follows from the first letter, and a header is tried with `#` as
text if the file makes no sense otherwise. Cells such as `###` had passed for comments, and are refused.
`ReadsWideTextWithoutAMarkAndLinesThatWereAddedInIt` and `AnIgnoredColumnMayHaveAnyNameOrNone` fail without that.

**Cost.** A row that is switched off with a bare `#` is refused if the table's first column is an ignored one.

**Rows of totals.** A model-made lead suspected that "Totals" was read as a host. In a table it was refused already, but
"Gesamt" and "Grand_Total" were not, nor any total in a file without a header. Such a job failed only at `join_timeout`, for a
host that did not resolve. Hosts files and graphs now share one list of labels. Without a header the row's number must be
the sum too, since a host may be called "sum". The sum alone proves nothing: "n1 2, n2 2, bigmem 4" is an ordinary
cluster. `NeverTakesATotalForAHost` fails without that. 221 other ways of saving five sample files gave no silent misreading.
