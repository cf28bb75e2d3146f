# Behind a wrapper that cleared the environment, each replay ran the whole graph

**Found** while [ranks without a size](ranks-without-a-size-ran-alone.md) were mended, and shown by a model-made test.

**How it showed.** `landfall run -n 2 -- env -i landfall replay graph.csv` ran the graph twice, and gave 0.

**Cause.** `landfall replay` and `landfall bench` are launchers themselves when they have no size. The outer launcher demanded a join
only under `--stage`.

**Fix.** It also demands one if its command line names either, so the job fails and says why. A command that sets
`LANDFALL_SIZE` means each to run alone.

If a script's file hides that command too, the replay has still inherited the descriptor of the launcher's board. It leaves a mark there,
with the same effect. This entry first said that no fix was possible, having overlooked the descriptor.

**What remains.** A wrapper may close that too. The launcher then sees N commands that exit with 0 and never join, as `hostname` does. Only
its ancestors would tell such a replay from one that a user types, and a container hides those. `--stage` tells the launcher.

**Test.** `launcher/hidden_replays_run_alone` and `scripted_replays_run_alone`, and `sealed_replays_run_alone` for what remains.

**Cost.** None.
