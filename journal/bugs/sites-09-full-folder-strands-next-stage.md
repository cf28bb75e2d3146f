# A job folder that took no writes for a moment ended the job

**Found.** By a model-made test of the operator's work. A rank was left out while the folder was full, and the
next stage waited for it. A folder that was read-only for 3 s used up all restarts, or failed a stage that
began then.

**Cause.** The launcher tried each entry once. Only ENOSPC and EDQUOT counted as passing, and only a
replacement waited.

**Fix.** EROFS, EIO and EACCES count too. Once a stage has begun in the folder, later ones wait like
replacements. The launcher repeats the entries about ranks that get no further process until the log has them.

**Test.** sites/full_folder_strands_next_stage.sh and sites/read_only_folder_ends_job.sh.

**Cost.** A folder that stays read-only fails a later stage after `join_timeout`, and not at once.
