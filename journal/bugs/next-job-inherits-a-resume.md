# A job that a rank had submitted could not resume

**Found** by a model-made test of what real hosts do.

**How it showed.** A rank of a job that had resumed ran `sbatch`. The next job lost all its ranks once, and spent all its restarts.

**Cause.** It had inherited `LANDFALL_STAGE=resumed-1` and `LANDFALL_RESTARTED=1`, so its own resume took a name that was used. A launcher
sets such variables only where they apply, and never cleared them.

**Fix.** A launcher that descends from a rank first forgets them, from one list.

**Test.** `launcher/next_job_inherits_a_resume`.

**Cost.** None. `LANDFALL_SPARES` is empty in a rank, so give it to such an `sbatch` again.
