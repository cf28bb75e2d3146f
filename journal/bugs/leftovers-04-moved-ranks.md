# The next stage missed a rank that had moved between stages

**Found** by a model-made test of what earlier releases had left open.

**Cause.** Founders knew the hosts file and the last stage's roster, and such a rank was in neither.
It also kept its listed port, which an earlier mover could have on the same host.

**Fix.** The launcher tells every host of each move, in a file that `join` reads again whenever it
looks a rank up. Each move takes the next port of its spare host.

**Test.** `moved_rank_that_skips_is_missed.sh`, `late_mover_finds_port_taken.sh`,
`waiting_founders_miss_a_move.sh`.

**Cost.** One `stat` of a local file for each look-up during `join`.
