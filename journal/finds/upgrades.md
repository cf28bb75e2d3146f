# Finds of `upgrades`: a model-made test of the operator's work

Each script showed its bug in 3 of 3 runs, and held in 2 of 2 with `CONTROL=1`. Results for 0.4 are of one run, unless
they say "read". The rules are untried, except where stated. The scripts belong in tests/faults/upgrades.

## 1. Ending one job of a Slurm array ends all the others (`cancel_of_one_array_job_ends_all.sh`)
- Steps: `sbatch --array=0-1 job.sbatch ...`, then `scancel 1_1`. Job 1_0 ends FAILED with 143, and its checkpoints in memory
  go with it. `scontrol requeue 1_1` does the same (1 run). A time limit or pre-emption should too (inferred).
- Promise: O11, K1.
- Cause: examples/slurm/job.sbatch:97 passes signals on with `scancel --signal $SLURM_JOB_ID`. For an array's last job, that
  number names the whole array.
- Rule: name `${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID` if set. By hand, `scancel --signal=15 1_1` reaches only that job, and
  so does the watcher's `scancel --signal=KILL 1.0`. `squeue -j` on line 128 has the same number (read).
- 0.4: has it too.

## 2. The Slurm recipe kills a restarted script that is storing the results (`slurm_kills_restarted_script.sh`)
- Steps: `RESTARTS=3`, a script with a named stage and a last step of 20 s on rank 0. Rank 0 is killed once, and the others make
  the final commit before its restart joins. Its program exits with 0 in `join`, as documented, and the script goes on. About 16 s
  later the recipe sends SIGKILL: status 137, no results, and `finish` has already run. The same script ends well under `landfall run`.
- Promise: I12, O11; running.md#slurm kills only "a retired process that is still there".
- Cause: tools/launch/task_records.cpp:170 drops vacancies, although that rank's task has restarted and is at work.
- Rule: also wait for a task that has recorded a restart since its last process was retired, if the stage may be part of a script.
- 0.4: holds. This is new.

## 3. A merged backup restores an older step in silence, and deletes the newer (`merged_backup_with_draft_restores_older.sh`)
- Steps: backups go to one place and delete nothing. The first has step 1. The second begins after step 2 is confirmed, and
  gets step 3 whole and sealed under its draft's name, while step 2 vanishes under it. `restore` gives step 1 with no
  word, and the next save deletes step 3. With the draft alone, it refuses and says how to use it.
- Promise: K4; CHANGELOG, "no longer gives `fresh` or an older step after ... merged backups".
- Cause: src/checkpoint/folder.cpp:112 looks into drafts only if there is no checkpoint at all.
- Rule: a draft whose sequence is above the newest checkpoint's plus 1 shows that one is missing.
- 0.4: has no draft names, so a sealed step 3 would count (read).

## 4. A backup that began in the first save gives `fresh` (`backup_during_first_save_restores_fresh.sh`)
- Steps: `tar` begins just before the first save is published, and ends after it is confirmed. It has all parts and the seal.
- Promise: CHANGELOG, "`restore` refuses a backup that caught only a draft"; the table in checkpoints.md. Only
  design/checkpoints.md states the exception. No save had been confirmed when the backup began.
- Cause: src/checkpoint/folder.cpp:157, `label.sequence < 2`.
- Rule: a job that was killed at that moment looks the same and must resume, so take a sealed, whole first draft as the checkpoint.
- 0.4: as in 3.

## 5. Two backups of one 0.4 job, in one place, no longer open (`backups_of_one_old_job_are_refused.sh`)
- Steps: `cp -r run/. backup` after steps 1 and 3 of one job of 0.4 (the folder backups-0.4, written by that release).
  `restore` fails with "two jobs that began apart", which is false. Nothing is lost.
- Promise: P7; CHANGELOG, "checkpoints ... of 0.4 open as they are". checkpoints.md states this limit, but no upgrade step does.
- Cause: src/checkpoint/folder.cpp:131. The files cannot tell, so this may need only an upgrade step and a true message.
- 0.4: restores step 3.

## 6. A part that is made again with `prepare --only` is refused (`part_prepared_again_is_refused.sh`)
- Steps: `prepare --cores 2 --link 10gbit`, then the same with `--only 1`. `replay` says "give all the same --cores", which they had.
- Promise: G1; graphs.md, "copy each part to its host, or run `prepare --only RANK` there". It does say that parts which disagree are refused.
- Cause: tools/cli/prepare.cpp:132 chooses relays for 32 cores under `--only`, even if `--cores` is given.
- Rule: assume 32 only if `--cores` is not given.
- 0.4: runs them, with the same digest. This is new.

## 7. A graph that 0.4 read with no warning is refused (`old_graph_with_notes_is_refused.sh`)
- Steps: header `task,rank,work_us,bytes,inputs,note`, and rows such as `0,0,500,512,,load,`.
- Promise: P7, G2, "A file may still end every row with a comma". The upgrade step covers only graphs that brought a warning.
- Cause: tools/replay/graph/graph_file.cpp:250 needs one plain row, and a filled extra column leaves none if each row has a pair like `500,512`.
- 0.4: runs it. This is new.

## 8. A Slurm job whose folder was swapped for a backup gives 255 (`slurm_restored_folder_fails_job.sh`)
- Steps: one task has ended with 0, and the job folder is swapped for an earlier copy. The other then ends with 0 too. No node
  was lost, and no cause is printed.
- Promise: O11; running.md#the-exit-status.
- Cause: examples/slurm/job.sbatch:128 takes the file `oldest` as proof that no `succeeded-*` mark was lost, but a backup has it too.
- Rule: also compare that file's inode and change time with those that it began with.
- 0.4: holds. This is new.

## 9. Under `run --hosts`, a cleaned job folder is never mended (`cleaner_hides_job_on_hosts.sh`)
- Steps: a cleaner deletes the files in `--job-dir`. From then on, `status` and `abort` say "no job has used the folder", and the
  job runs on. An earlier run's backup that is copied over it also leaves the job out of their reach (1 run).
- Promise: V14, O13; CHANGELOG, "It puts back what a cleaner takes from the job folder".
- Cause: tools/launch/remote_folder.cpp:27 to 35 write those files once.
- 0.4: has it too.

## Leads

- No document says how to back up a running job. Of 96 plain `tar` runs on a job that saves without pause, two (status 1) got
  nothing new, so the merged backup gave an old step. 40 of 96 `rsync` runs (status 24) gave a backup that was refused.
- `landfall keeper DIR &` still exits if the ranks have yet to make DIR, and the job then fails for lack of a keeper (1 run).
- `from_mpi_mixed` without `mpirun` aborts with "PMIX_RANK is set, but LANDFALL_SIZE is not". 0.4 has the same check (read).
- Not run: NFS, `mpirun` under faults, `dpkg -i` over 0.4's package, parts of version 1, backups restored by another user,
  and the preloaded StarPU-MPI library.
