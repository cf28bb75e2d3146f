# A rank that was lost after the final commit gave status 0

**How it showed.** A rank was killed between `finish` and writing its result. The job gave 0, with no
result and no checkpoint. The same happened with no option for recovery, with `--min-ranks`, in a
named stage, and under the Slurm recipe.

**Cause.** `status_of` took the final commit for proof that the results were safe, and excused a
kill, a retirement or a lost host after it. A restart then exited with 0 from inside `join`.

**Fix.** Nothing makes up for a rank of the view that made the final commit. Three places had to agree:

- `status_of` counts the failure, and no restart is tried. The other ranks are left to end, since
  their results cannot be made again either.
- A restart that finds its rank in that view fails in `join`. Other launchers see only a rank's last
  process.
- The keeper may retire a silent rank and begin the next stage before the launcher sees that. The
  end was then put down to the later stage, whose views excused it. It now goes to the stage that
  the process was in.

The first form of the fix also failed a script that was killed between two stages, which four old scripts forbid. A
program now leaves a note as it exits with 0, and a script that is killed after that note is restarted as before.

**Cost.** A script that loses its host between two stages fails, where it used to go on, since the note is lost with the
host. So does a script of one rank, which leaves no notes, and one that runs its finished stage again.

**Tests.** `JobStatus.IsZeroOnlyIfEveryFailureWasMadeUpFor`, `Recovering.FailsIfARankIsKilledAfterTheFinalCommit`,
`Recovering.FailsAScriptThatIsKilledAfterAStagesFinalCommit`, `launcher/rank_lost_after_the_final_commit` and
`sites/slurm_rank_lost_after_the_final_commit`.
