# A freed communicator's message was delivered on its twin

**Found.** By a model-made test of the adapters: [find 2](../finds/adapters.md).

**Cause.** A channel stood for a list of members.

**Fix.** The library stands in for MPI's calls that make communicators, and names each from its parent's name
and number of children. The channel comes from that name and the members. It has 29 bits, so unrelated names
can still meet by chance.

**Test.** `StarPuMpi.twin_for_each_solve`, `StarPuMpi.twins_on_different_ranks`.

**Wrong guesses.** Counting uses or frees fails, since a rank may skip a twin. Refusing every twin ends
programs that make one for each solve. A broadcast of the name would hang beside ranks that lack the library.
None of these was built.

**Cost.** A program that links the library after MPI has its other communicators refused.
