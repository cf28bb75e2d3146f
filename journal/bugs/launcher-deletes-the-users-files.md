# The launcher deleted the user's files in the job folder

**Found** by a model-made test that ran a campaign as a new user would. The program wrote its result into the folder that `--job-dir` named.
The job gave 0, `finish` had deleted the checkpoint, and the result was gone.

**Cause.** The guardian removed every file there that was not a checkpoint or a report.

**Fix.** It removes only the names that Landfall makes, from one list, and then the empty folders, such as a finished job's checkpoint folder. That holds for the default folder
under `TMPDIR` too, so `replay` and `bench` keep their own files beside it. The next launcher takes a folder that has only the user's files
left, so the same command runs again. A detached job's first host refuses a folder that has other files, which it might overwrite.

**Cost.** A job folder with the user's files stays, also under `TMPDIR`.

**Test.** `launcher/results_in_the_job_folder_stay` failed before.
