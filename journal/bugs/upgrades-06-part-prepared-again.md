# A part that was made again with `prepare --only` was refused

**Found.** By a model-made test of the operator's work. It came with [an earlier fix](store-03-replay-hosts-differ.md) of this release.

**Cause.** `--only` chose relays for 32 cores even if `--cores` was given, and a whole `prepare` did not. The refusal then
asked for the same `--cores`, which all had.

**Fix.** `prepare` always assumes 32 cores for that choice. A first fix used `--cores` under `--only` too. The next
model-made test showed that hosts which each gave their own number were then refused.

**Tests.** `upgrades/part_prepared_again_is_refused` and `terms/hosts_with_their_own_cores`.

**Cost.** With `--link` and fewer than 32 cores a rank, prepared parts may relay more blocks. A part of 0.4 beside a new one
can be refused, and the error says to prepare all again.
