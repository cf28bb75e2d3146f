# The launcher waited for a stopped program behind a wrapper

**Found** by a model-made test of what earlier releases had left open.

**Cause.** It knew the program only by its control thread, which ends with `close`. A host looked
only at the children of each main thread.

**Fix.** The notes have the id of the process that joined, which counts if it descends from the rank.
A host looks at the children of all threads.

**Test.** `stopped_after_close_hangs_launcher.sh`, `threads_stopped_child_hangs_launcher.sh`.

**Cost.** A host reads one small file for each thread of a rank, every second.
