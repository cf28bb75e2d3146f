# Results under names such as `volume-0` are removed from the job folder

**Found by** a model-made test of the fixes for own files.

**How it showed.** Ranks wrote `volume-0`, `volume-1` and `network` into a job folder that the launcher had made. The job gave 0, and they were gone.

**Cause.** The guardian knew Landfall's files by name alone.

**Fix.** All of Landfall's files begin as private drafts. So a file must also have the mode that a new draft gets in that folder, and `network` must be a link.

**Still open** for a result that is as private, as under `umask 077`. A mark that no user sets, such as the sticky bit, would close that, but not every file
system keeps one. A folder one level down would too, and changes where 0.6 finds its files. Neither was built.

**Tests.** `launcher/results_with_familiar_names_stay`, and the expected failure `launcher/private_results_with_familiar_names_stay`.

**Cost.** A file of Landfall's whose mode the user changes stays behind.
