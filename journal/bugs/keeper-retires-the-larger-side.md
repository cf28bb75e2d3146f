# A keeper on the small side of a cut retires the large one

**How it showed.** A model-made reading of the manual found it. With two ranks of five on its side, the keeper retired the
other three and began a view. A checkpoint in memory could be lost. Restarts and `landfall retire` could do the same, while the
three went on exchanging messages.

**Cause.** Silence was enough to retire any number of ranks.

**Fix.** [Only a majority goes on](../only-a-majority.md).

**Tests.** `leads/small_side_retires_the_large`, `leads/keeper_replaces_a_majority`, `leads/folder_replaces_a_majority`,
`sites/launcher_on_the_small_side`, and the simulator's rule `only_a_majority`.

**What failed.** Sparing the keeper's own host covered only a side of one host.
