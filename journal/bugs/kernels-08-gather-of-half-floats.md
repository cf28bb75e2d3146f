# An all-gather of `_Float16` did not link under GCC 12

**Found.** By a model-made test of clients. Release 0.4 linked it.

**Cause.** The check that all ranks gather one type took `typeid(T)`, which GCC 12's library lacks for that type.

**Fix.** It takes the name of a class template of `T`, which the compiler emits for any type.

**Test.** `kernels/gather_of_half_floats`.

**Cost.** None.
