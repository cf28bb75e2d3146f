# A graph's `64,500` was misread in silence

**Found.** By a model-made test of the store and `replay`.

**Cause.** A row's width was compared with the first row's, and the result was only a warning.

**Fix.** A row that is wider than the header, and has a comma that may group thousands, is refused.
The exception is a file whose every row is wider, if one of the narrowest has no such comma.
`64,000` before the inputs is refused too.

**Test.** `GraphFile.ACommaThatMayGroupThousandsIsRefused`, which replaces the test of the warning.

**Cost.** A file that brought that warning is now refused.
`2.7E+08` and `#7,...` still only warn, since stored graphs [may mean
just that](120-graph-rows-dropped.md).

**No fix is possible for `1,0,5,64,500`.** With release 0.4, `landfall generate record-chain
--block-bytes 64 --steps 1000` writes 899 rows of that form, and one is `501,5,10,64,500`. That stored
file must read as before. A user who meant 64,500 bytes and no input in that row would have the same
bytes, so any reader treats both alike. The slip passes only if the row's last comma is left out too,
and a task 500 is on an earlier row. `GraphFile.AValidRowIsNeverTakenForThousands` has both sides.
