# Ranks in containers each ran alone, with status 0

**Found** by a model-made test of what earlier releases had left open.

**Cause.** A process that a daemon starts has no variable, ancestor or open file of the launcher's.
Without `--stage`, the launcher did not know that its ranks were meant to join.

**Fix.** Their output still reaches it. A process that joins with no size says so in one line, and
`landfall run` fails if it hears that from several ranks that have not joined its job.

**Test.** `hidden_ranks_run_alone.sh`.

**Wrong guesses.** Failing whenever nobody has joined would fail `landfall run -- hostname`. Refusing
every process with no size would refuse `./solver`.

**Cost.** A program that runs alone prints that line if its standard error is a pipe, unless
`LANDFALL_SIZE=1` is set. A wrapper that also drops standard error leaves no sign at all.
