# A job's status

The status came from several predicates in the supervisor, and five ways were found for a failed job
to exit with 0. It is now `launch::status_of`, a function of each process's end and of the log. A
failure counts until the log shows that it was made up for. The Slurm recipe calls the same function
through the hidden `landfall judge`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which view counts? | The last that began before any final commit | The newest: one that begins after the final commit does no work |
| Does a restart's exit with 0 count? | Only if it has joined, or if it is a script that may have skipped a stage without views | Always: a program may take a failed `join` for success. Never: the manual tells scripts to skip finished stages |
| How does a rank tell of an abort, its `join`, or a failure that another rank caused? | Notes: a small file on its own host, which the launcher names in `LANDFALL_NOTES` | The log: its disk may be full, and a job that does not recover need not reach the keeper. Standard error: the user may have redirected it |
| Where does the recipe keep its tasks' ends? | Files in the job folder | Slurm's accounting knows only each task's last process |
| What shows that a Slurm task succeeded? | A mark that it leaves | The status of `srun`: it leaves out the tasks of a failed node |
| When is a rank that is lost after the final commit excused? | Never | Once its output from before that commit has come, as 0.5 did: [it may have had results to write](bugs/rank-lost-after-the-final-commit.md) |

Notes only add to what is known. A container that cannot write the file is judged by its exit and the log.

A program that takes the next view and then skips the lost work still exits with 0. No launcher can know that.
