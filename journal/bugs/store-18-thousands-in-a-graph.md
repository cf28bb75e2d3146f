# A graph's `64,500` was misread in silence

**Found.** By a model-made test of the store and `replay`.

**Cause.** A row's width was compared with the first row's, and the result was only a warning.

**Fix.** A row that is wider than the header, and has a comma that may group thousands, is refused.
The exception is a file whose every row is wider, if one of the narrowest has no such comma.
`64,000` before the inputs is refused too.

**Test.** `GraphFile.ACommaThatMayGroupThousandsIsRefused`, which replaces the test of the warning.

**Cost.** A file that brought that warning is now refused. `1,0,5,64,500` is a valid row, which
nothing can tell from a slip. `2.7E+08` and `#7,...` still only warn, since stored graphs [may mean
just that](120-graph-rows-dropped.md).
