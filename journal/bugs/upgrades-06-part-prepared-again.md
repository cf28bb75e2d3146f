# A part that was made again with `prepare --only` was refused

**Found.** By a model-made test of the operator's work. It came with [an earlier fix](store-03-replay-hosts-differ.md) of this release.

**Cause.** `--only` chose relays for 32 cores even if `--cores` was given, and a whole `prepare` did not. The refusal then
asked for the same `--cores`, which all had.

**Fix.** `--only` assumes 32 cores only without `--cores`. So the refusal's advice always works.

**Test.** `upgrades/part_prepared_again_is_refused`.

**Cost.** Parts made with `--only` and different `--cores` can be refused, by that message.
