# A tool used up the stage of a launch of one rank

**Found.** By a model-made test of the launcher's fixes. The release does the same.

**Cause.** LANDFALL_SIZE=1 changes nothing there. The tool and the solver have the same variables and the same parent.

**Fix.** They need not be told apart. The first program gets the launch's stage, and each later one is a new job, as it
would be without `--stage`. That only turns a refusal into a success.

**Still open with an option for recovery.** Say that the tool has made its final commit, and the script is killed before
the solver starts. Its restart skips the tool. The solver then sees just what a wrapped program sees that was killed after
its own final commit, and that one must exit with 0 from `join`. So any rule that lets such a script run either gives
status 0 without the work, or fails a finished job. The refusal comes at once, in the first run, and names the remedy.

| Option | Outcome |
|---|---|
| The launcher writes its size as `01` | Not built: it breaks scripts that compare `$LANDFALL_SIZE` as text |
| A launch of one rank ignores `--stage` | Not built: it fails that finished job, and `status` would not find the stage |

**Test.** gates/lone_tool_enters_job_of_one.sh. gates/lone_tool_enters_job_with_restarts.sh is expected to fail.

**Wrong guess.** The first fix asked whether the stage had started. That failed for two programs at once, and under `--hosts`,
where a job of one leaves no mark.

**Cost.** One more variable, and an empty folder beside the rank's notes.
