# The launcher removed results that had names like its own

**Found** by a model-made test of Landfall's own files. Ranks wrote `volume-1` and `network` into the job folder, and the job gave 0 without
them. It also removed the empty folders of a new git repository there. By reading, without `awk` it would have emptied a running job's folder.

**Cause.** The guardian went by name alone.

**Fix.** A file must also be empty or have the mode of a temporary file, as all of Landfall's do. Only a tree with no file at all is
removed. The guardian waits for the launcher's end even if `awk` fails.

**What remains.** A result with such a name and the mode 600 looks just like Landfall's own file.

**Test.** `launcher/results_with_familiar_names_stay`. The case without `awk` has none.

**Cost.** After a `chmod -R` on the job folder, Landfall's files stay too.
