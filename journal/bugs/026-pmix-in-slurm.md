# Under a PMIx launcher in a batch script, every rank was rank 0 of 1

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** With `PMIX_RANK=2` beside the `SLURM_PROCID=0` and `SLURM_NTASKS=1` that the batch script
leaves behind, the process ran alone and exited with 0.

**Cause.** Slurm's variables came before PMIx's, although a launcher's ranks only inherit them.

**Fix.** PMIx's rank comes first, and Slurm's size and id count only if `srun` itself started the process. A
rank with no size is refused.

**Test.** `Options.NeverTakesThePlaceOfTheLaunchersDaemonForItsOwn`. It was seen to fail on the released code.
`SrunMaySpeakPmixItself` guards `srun --mpi=pmix`.

**Cost.** Such a job now needs `LANDFALL_SIZE` or a hosts file.

**What the first fix broke.** A model-made review found that `srun`'s tasks were refused if they inherited
`PMIX_RANK` from an outer step. It is now ignored where its namespace is Slurm's
(`Options.SrunsTasksIgnoreThePmixRankOfAnOuterStep`).
