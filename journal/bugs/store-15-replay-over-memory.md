# `replay` took over twice its `--memory`

**Found** by a model-made test of the store and `replay`.

**Cause.** Relayed blocks are in the store's pool, and the others in the runner's. Each could fill
the whole window in turn, and a pool keeps its peak.

**Fix.** Each kind gets a fixed share of the window, by how much of it that kind could use.

**Test.** `replay_over_memory.sh`: 398 MiB with `--memory 256MiB`, where it found 650.

**Cost.** A rank that could fill the window with either kind looks half as far ahead in each. One
pool for both would avoid that, but needs a new option of the store.
