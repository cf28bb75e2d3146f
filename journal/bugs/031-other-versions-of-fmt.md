# Landfall did not build with fmt 8.1 or 12

**Found.** By a model-made review of the build.

**Cause.** fmt 12 declares `format` only in `format.h` and `join` only in `ranges.h`. fmt 8 has no `{:?}`.

**Fix.** Files include those headers. Text is escaped as an item of a range, which gives the same
output in 8.1, 9.1 and 12.2.

**Test.** Every source file of the library, tools and examples was compiled, without linking, against the
headers of 8.1.1 and 12.2.0. CI has only Debian's 9.1, so nothing keeps it so.

**Cost.** None.
