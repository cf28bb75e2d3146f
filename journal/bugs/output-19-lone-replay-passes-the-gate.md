# A replay of one rank within a larger launch lost its report

**Found.** By a model-made test of the rule for output. It came with that rule: 0.6 had kept the
checkpoint.

**Cause.** Such a job is its own keeper, and so passes no gate. But `replay` trusted the launcher's
pipe.

**Fix.** It trusts that only if it has the launcher's keeper, and otherwise leaves a copy.

**Test.** output/lone_program_passes_the_gate.sh.

**Cost.** None.
