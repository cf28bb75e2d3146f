# The launcher removed empty folders among a rank's results

**Found** by a model-made test of Landfall's own files. A new git repository in the job folder was broken after the job. By reading, without `awk`
the guardian would also have emptied a running job's folder.

**Cause.** It removed every empty folder, for the sake of those that `finish` leaves. And only `awk` waited for the launcher's end.

**Fix.** Only a tree with no file at all is removed. The shell itself reads to the end too.

**Test.** `launcher/results_with_familiar_names_stay`. The case without `awk` has none.

**Cost.** None.
