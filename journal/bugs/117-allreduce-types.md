# An allreduce succeeded on differing types, and lost a NaN under `-Ofast`

**Found by** a model-made test of the collectives.

**How it showed.** One rank reduced floats with `std::plus<float>`, and another ints. Both succeeded.

**Cause.** Every user's function had identity 0, so only sizes were compared. And the built-in minimum and
maximum were templates in a header, so the program's `-ffast-math` removed their test for NaN.

**Fix.** A function's identity names the family of a number, or has a checksum of a class's mangled name. A
function with no type, as from C, still goes with any other. Floating-point reductions are compiled into the
library, with `-fno-fast-math`. Testing the bits in the header was the other choice, but newer compilers see
through that.

**Tests.** `AFunction.IsRefusedOnAnotherMembersTypeOfTheSameSize` and
`FastMath.ANanStillWinsEveryMinimumAndMaximum` fail without the fix.

**Cost.** Two programs that reduce one layout under two class names are now refused. Floating-point
reductions no longer gain from the program's `-march`.
