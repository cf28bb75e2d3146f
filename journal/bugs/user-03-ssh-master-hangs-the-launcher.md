# Behind a shared ssh connection, a lost host hung the launcher

**Found.** By a model-made test on hosts with a real sshd.

**Cause.** Such an ssh ignores its own limits, and the launcher had none.

**Fix.** After 30 s without [a pulse](user-01-short-outage-ends-the-job.md) or other output, a rank
has failed and its connection is given up. Time in which nobody reads its output does not count.

**Test.** `Silence.OfAHostFailsItsRanksAndTheirRestartsGetANewConnection`.

**Wrong guesses.** `ControlPath=none` would shut out those who need the shared connection because
their login asks for a code.

**Cost.** A `--remote-start` command must not hold back standard error.
