# Results under names such as `volume-0` are removed from the job folder

**Found by** a model-made test of the fixes for own files.

**How it showed.** Ranks wrote `volume-0`, `volume-1` and `network` into a job folder that the launcher had made. The job gave 0, and they were gone.

**Cause.** The guardian knew Landfall's files by name alone.

**Fix.** A numbered file must also begin as Landfall's do, and `network` must be a link. A local job has no files about hosts.
The first fix [went by mode](chmod-leaves-the-secret.md).

**Still open** for a name that the job itself reads, such as `size`, and for an empty file, which a crash can leave of Landfall's too.
A folder one level down would close that, and changes where 0.6 finds its files.

**Tests.** `launcher/results_with_familiar_names_stay`, `launcher/private_results_with_familiar_names_stay`, and the expected failure
`launcher/results_under_the_jobs_own_names_stay`.
