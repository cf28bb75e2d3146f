# After a `chmod -R`, a job left its secret and blocked the next run

**Found** by a model-made test of the fix for [results under familiar names](results-with-familiar-names-are-removed.md).

**How it showed.** The user gave `chmod -R g+rX` on a running job's folder. All of Landfall's files stayed, and the next run failed with "not empty".

**Cause.** The guardian took a file for Landfall's only if it had the mode of a new draft.

**Fix.** It goes by what users' tools do not change. The names that the job itself needs are Landfall's. A numbered file, such as `log-1` or
`rank-0`, is Landfall's if it begins as an entry of the log or an address does. A mark in the mode or the time would fall to `chmod` or `touch`
in the same way, and not every file system has extended attributes.

**Test.** `launcher/chmod_leaves_the_secret`.

**Cost.** The guardian reads the first 80 bytes of each numbered file. A result named `size` or `id` is removed again, whatever its mode.
