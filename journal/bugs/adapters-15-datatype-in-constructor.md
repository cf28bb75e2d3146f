# A datatype that was registered before `main` crashed the program

**Found.** By a model-made test of the adapters: [find 15](../finds/adapters.md).

**Cause.** The registry was a static of the preloaded library.

**Fix.** It is made on first use and never destroyed.

**Test.** `StarPuMpi.early_type`.

**Cost.** None.
