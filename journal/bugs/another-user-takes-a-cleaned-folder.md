# After a cleaner, another user could have a rank overwrite its user's files

**Found** by a model-made test of leads from a review. A cleaner removed the launcher's folder from a shared `/tmp`. Another user made one of
that name, with a link `0.notes`. A rank wrote its notes over a private file, and the job gave 0. With no other user, the default job folder
was not made again, so every later save of a local job failed.

**Cause.** The launcher made its folder again and ignored a failure, and ranks opened paths there and followed links.

**Fix.** The owner is checked at each use. Notes, work files and whatever a rank reads beside its notes go through `os::open_own_file`, which
checks the open folder and follows no link. A claimed job folder is checked at each look too. The launcher makes both of its folders again, and
takes a new name if another user has the old one.

**What remains.** Ranks that already run know only the old name. If another user has taken it, their notes are lost, and a job whose default
job folder was there fails. It trusts nothing there. A local job with no recovery still fails at its next commit
(`launcher/cleaner_fails_a_commit`, a known issue). By reading, its launcher looks at the folder only while it watches for stopped ranks, which such a
job does not. Letting a rank keep the keeper's known address was tried, and only changed the error.

**Tests.** `launcher/another_user_takes_a_cleaned_folder` and `launcher/cleaner_takes_the_default_job_folder` failed before.
