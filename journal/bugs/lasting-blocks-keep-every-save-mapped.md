# One lasting block kept its whole save mapped

**Found by** a model-made test of a state that is a changing array and a growing history.

**How it showed.** With an array of 32 MB and one new block of 8 KiB in each save, the two holders together gained 6
mappings and 68 MB of address space with every save: 27 GB after 400. Resident memory hardly grew. A rank is both saver and
partner, so with 8 such parts it would have reached `vm.max_map_count` after about 1,400 saves, and `ulimit -v` much sooner.
Then saves are skipped, and the program's own allocations fail.

**Cause.** The blocks that one save adds share a slab. Its free pages went back to the kernel, but the mapping stayed as
long as any block did.

**Fix.** Once under an eighth of a slab is in use, each holder copies the rest into its next slab. That adds at most a
seventh to what saves copy anyway, and nothing travels. Unmapping the holes would have split the mappings further.

**Tests.** `Changes.ALastingBlockDoesNotKeepItsWholeSaveMapped` fails without the fix.

**Its test** failed 4 of 30 runs on crowded cores, by up to 430 MB. It counted all address space, of which `malloc` reserves 64 MiB for each thread
that first calls it. It now counts what can be read, as all slabs can, and passed 50 of 50.
