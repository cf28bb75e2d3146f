# `Reduce::sum` on `__float128` did not link

**Found by** a model-made test of the clients. With 0.2 it did not compile.

**Cause.** Reductions of floating point are compiled into the library, out of reach of `-ffast-math`, and only for the three
standard types. With GNU extensions, `__float128` is floating point too. It also had the identity of `long double`, whose size it
shares, so members that mixed the two in an allreduce with a function were not caught.

**Fix.** Any other floating-point type is reduced by the header's code, which asks the library only whether a value is a NaN.
It has an identity of its own.

**Test.** `FastMath.QuadruplePrecisionIsReducedAsATypeOfItsOwn` does not link without the fix.

**Cost.** Two calls for each element in a minimum or maximum of such a type.
