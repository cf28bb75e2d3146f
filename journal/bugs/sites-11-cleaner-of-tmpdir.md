# A cleaner of TMPDIR stopped restarts and later stages

**Found.** By a model-made test of the operator's work. It took a quiet rank's named pipes, or a host's copy
of the secret and the hosts file.

**Cause.** Both were opened by name, days after they were made.

**Fix.** The launcher opens the pipes through its own descriptors, and makes its folder again. A host's script
keeps copies of the files, and puts back any that it misses at two pulses in a row. A program waits up to 8 s
for that.

**Test.** sites/cleaner_stops_restarts.sh and sites/cleaner_ends_next_stage.sh.

**Wrong guesses.** Paths in /proc would need no copies on the hosts, but a container with its own process ids
cannot follow them.

**Cost.** Five short processes for each remote rank, beside its start.
