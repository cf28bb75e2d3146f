# Work that did not ship

After 78584e8 a large change was built and never released. Its checks failed on one test, which found the
state of an idle peer at 1,005 bytes against a limit of 1,000. The project then turned to correctness alone, so
its fixes were carried over one by one (see [bugs/](../bugs)) and the rest was set aside.

| Part | State | Where |
|---|---|---|
| Recovery as a library call, `Node::abort`, butterfly collectives with reduce-scatter and all-gather, a StarPU-MPI library, a Fortran module, a wave example, an LSQR benchmark, a metrics file and a hang detector | Built and tested, on the old data path. Most missed their speed targets. They predate the fixes in bugs/, and share some of those bugs | [unshipped-features.patch](../patches/unshipped-features.patch), which applies to 78584e8. It lacks the plots and the binary samples |
| A new data path in steps, with one deadline for a stall, and faults of single connections in the simulator and chaos | It failed its own gate. Its code is lost, and only these entries remain | [one-data-path.md](one-data-path.md) |
| Additions to three older entries | | [unshipped-journal-additions.patch](../patches/unshipped-journal-additions.patch) |

The entries in this folder are as they were written then. Where they say "shipped" or "main", they mean the
first patch. The commits that they name are not in this history.
