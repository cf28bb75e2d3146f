# Restarts under the Slurm recipe failed once its keeper had died

**Found** by a model-made test of anchors. In 0.4, a job without views needed no keeper for that.

**Cause.** Only the keeper may change a holder, since the folder may be an old copy. Nothing restarted it.

**Fix.** The recipe starts its keeper again, and waits for it before the ranks start.

**Test.** `ONLY=keeper slurm_restart_outlives_trouble.sh`.

**Wrong guesses.** Ranks that have never used views cannot vouch for the folder instead. A sure keeper may have
retired them and gone on, as in `early_copy_splits_behind_firewall.sh`.

**Cost.** A tenth of a second at the start.
